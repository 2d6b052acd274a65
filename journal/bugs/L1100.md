# L1100: a later wrap takes an unmarked key from its SKIP slave

**Known issue.** If a site with only one keeper loses its standby, it marks each bare key within it as single-path, to give that a second copy. A SKIP slave that has never called is then refused the key. Enrol it to accept or refuse one path.

**Found by** a model testing the fix of [L782](L782.md).

**Promise broken.** Master and slave get the same bytes, or neither gets the key (`README.md#promises`). [L21](L21.md) excepts only a key that was single-path when it was issued.

**Trigger.** Alice and Anna are at west, which has a standby and one neighbour, or two of which one is down. Alice gets a bare key with no mark. That needs no fault, since a pair's first call can outrun its pads. Over 3 s later Anna asks for it in her first SKIP call, and gets 401. Before that fix she got it.

Alice's later keys are marked at once, and refused to Anna too. So L21 now also reaches such sites, which could have served them bare.

**Cause.** Passes now run beside a standby. After `INSIST_FOR`, `Passes::request_for` (`crates/site/core/src/stock/wrapping.rs`) takes one pad unless the slave is known to use SKIP, and `Ledger::wrap` marks the key.

**Fix.** Beside a standby, no unmarked key takes one path later. A new key does so only if its slave is enrolled to accept that, or has asked this run for a key by ETSI 014. Any other stays bare.

**Cost.** With one keeper, such a key is lost with both of the site's disks ([L782](L782.md)), and raises `one-copy` while it waits. It was not timed.

**What remains.** Once the standby is gone, a bare key takes one pad after 3 s, as in release 0.3.0. Otherwise one disk would lose it, and `remove-standby` would wait for its lifetime. No node can tell how its slave will call ([L21](L21.md)).

**Tests.** `bugs/cases/l1100_*.py`, and the last three in `crates/lab/sim/tests/scripted/delivery/blind.rs`, of which the last shows what remains.
