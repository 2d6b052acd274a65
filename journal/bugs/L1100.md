# L1100: a later wrap takes an unmarked key from its SKIP slave

**Known issue.** A site with a standby and only one keeper marks a waiting key within it as single-path, although its master got it with no mark. A SKIP slave that had never called is then refused it. Enrol such a slave to accept or refuse one path.

**Found by** a model testing the fix of [L782](L782.md).

**Promise broken.** Master and slave get the same bytes, or neither gets the key (`README.md#promises`). [L21](L21.md) excepts only a key that was single-path when it was issued.

**Trigger.** Alice and Anna are at west, which has a standby and one neighbour, or two of which one is down. Alice gets a bare key with no mark. That needs no fault, since a pair's first call can outrun its pads. Over 3 s later Anna asks for it in her first SKIP call, and gets 401. Before that fix she got it.

Alice's later keys are marked at once, and refused to Anna too. So L21 now also reaches such sites, which could have served them bare.

**Cause.** Passes now run beside a standby. After `INSIST_FOR`, `Passes::request_for` (`crates/site/core/src/stock/wrapping.rs`) takes one pad unless the slave is known to use SKIP, and `Ledger::wrap` marks the key.

**A fix to try.** Unless `Ledger::needs_wraps`, have `request_for` always refuse one path for an unmarked key, or do so unless its slave has `accept_single_path`. Such a key then stays bare, and raises `one-copy` for as long as it waits, as those of a known SKIP slave or a shielded pair there now do.

**Test.** `bugs/cases/l1100_*.py`.
