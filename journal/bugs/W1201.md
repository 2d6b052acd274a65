# W1201: after a lost disk, new keys outlive their lifetime

**Found by** a model checking a record of clients against the promises. Keys with a lifetime of 20 s were served after 61 s, with no fault since their issue.

**Promise broken.** The master's node decides a key's lifetime, and a fall holds for later keys (`docs/configuration.md`). An expired key gets 400 (`docs/api.md#errors`). The threat model excuses only a restart or a hand-over in the key's life.

**Trigger.** West's lifetime is 3 s. It has just been lowered from an hour, or else east's is simply left at an hour. West loses its disk with keys waiting, and issues a new key as soon as it is back. Bob collects that 20 s later. After a plain restart he gets 400. Release 0.3.0 does the same.

**Cause.** `restore_terms` (`crates/site/core/src/stock/ledger/terms.rs`) runs for each lost key that comes back. It notes the other node's longest lifetime as in force until now, for the whole stock. So every key that was entered before the last one came back gets it too. That figure also counts the destination's own setting, which should not decide.

**Fix.** The restored lifetimes hold for no key that this run has bound. A lost key that comes back still gets the longest, as after a restart.

**Cost.** One flag for each key in memory. It was not timed alone.

**Also seen.** A key is still served 5 s after its lifetime if its master's node is silent. So is one with a token if that node's witnesses are silent. Both are meant, and lose nothing. The threat model now lists them.

**Test.** `bugs/cases/w1201_new_keys_outlive_their_lifetime.py`.
