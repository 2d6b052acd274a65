# W2320: a slave that has just moved to its master's site can get 401 from the standby

**Known issue.** The key is kept, so ask again. It lasts while the standby has the move and its partner does not.

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), 5499758139059 and 40684130227891. Both fail on 0.4.0's build too.

**Cause,** by the trace and the code. The standby passes the call on, and the active machine finds the key in a stock for the slave's former home. It knows of no such stay, so `Stocks::examine` answers `WrongPair`, which is final.

**No fix was tried.** A key whose tag fits the pair shows that the machine is behind, so that call should get `catching_up`. The general rule is that a passed call names its edition, and gets no final answer from a machine that lacks it.

**Test.** `the_seeds_of_w2320_w2321_and_k2322_show_them`, in `crates/lab/sim/tests/search.rs`.
