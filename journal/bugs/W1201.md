# W1201: after a lost disk, new keys outlive their lifetime

**Known issue.** While a node is sent the keys of its lost disk, the new keys that it issues get the longest `key_lifetime_s` that the other node has, or that a waiting key has had. They are served, and stay on disk, for that long.

**Found by** a model checking a record of clients against the promises. Keys with a lifetime of 20 s were served after 61 s, with no fault since their issue.

**Promise broken.** The master's node decides a key's lifetime, and a fall holds for later keys (`docs/configuration.md`). An expired key gets 400 (`docs/api.md#errors`). The threat model excuses only a restart or a hand-over in the key's life.

**Trigger.** West's lifetime is 3 s. It has just been lowered from an hour, or else east's is simply left at an hour. West loses its disk with keys waiting, and issues a new key as soon as it is back. Bob collects that 20 s later. After a plain restart he gets 400. Release 0.3.0 does the same.

**Cause.** `restore_terms` (`crates/site/core/src/stock/ledger/terms.rs`) runs for each lost key that comes back. It notes the other node's longest lifetime as in force until now, for the whole stock. So every key that was entered before the last one came back gets it too. That figure also counts the destination's own setting, which should not decide.

**A fix to try.** Give the restored lifetime only to keys below this run's first serial number. Have a destination report the longest that the source has told it, without its own setting.

**Also seen.** A key is still served 5 s after its lifetime if its master's node is silent. So is one with a token if that node's witnesses are silent. Both are meant, and lose nothing, but the threat model does not list them.

**Test.** `bugs/cases/w1201_new_keys_outlive_their_lifetime.py`.
