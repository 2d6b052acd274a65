# L1100: a later wrap takes an unmarked key from its SKIP slave

**Found by** a model testing the fix of [L782](L782.md).

**Promise broken.** Master and slave get the same bytes, or neither gets the key (`README.md#promises`). [L21](L21.md) excepts only a key that was single-path when it was issued.

**Trigger.** Alice and Anna are at west, which has a standby and one neighbour, or two of which one is down. Alice gets a bare key with no mark. That needs no fault, since a pair's first call can outrun its pads. Over 3 s later Anna asks for it in her first SKIP call, and gets 401. Before that fix she got it.

Alice's later keys are marked at once, and refused to Anna too. So L21 now also reaches such sites, which could have served them bare.

**Cause.** Passes now run beside a standby. After `INSIST_FOR`, `Passes::request_for` (`crates/site/core/src/stock/wrapping.rs`) takes one pad unless the slave is known to use SKIP, and `Ledger::wrap` marks the key.

**The first fix** guessed. Beside a standby, a new key took one pad only if its slave was enrolled to accept that, or had asked this run for a key by ETSI 014. Once the standby was gone, a bare key took one pad after 3 s, and its SKIP slave was refused.

**Fix.** A SKIP slave's terms are [settled at enrolment](L21.md). A key whose pair refuses one path never takes one pad, and every other slave can collect one that has. The guess is deleted, so a new key takes one pad whenever its pair allows that.

**Cost.** At a site with one keeper, a pair that refuses one path has bare keys. They raise `one-copy`, are lost with the site's disks ([L782](L782.md)), and hold up `remove-standby`.

**Tests.** The last two in `crates/lab/sim/tests/scripted/delivery/blind.rs`. The script is deleted, since its slave had no terms.
