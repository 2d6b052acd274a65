# L42: a move forgot that a slave uses SKIP

**Found by** a model testing the delivery of keys. At a new home with one link, its master got a single-path key and it got a final 401.

**Cause.** Only the node that had been called knew, and each source knew it only for that node. See [L21](L21.md).

**Fix.** The former home opens a session with the new one, after the move and after each start, and names its blind slaves. Any node that hears this from a former home stores it as its own.

**Cost.** The former home starts a stock with the new one. A source that had not heard before the move can still issue such a key until that session opens, which takes as long as the former home is down.

**Test.** `a_blind_slave_is_still_spared_at_its_new_home` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
