# Deleting loans

**Problem.** A source that started without a lease borrowed spare serials from each destination ([why](witnesses.md#restarting-in-a-minority)). A loan can lie below IDs that another history of the source has bound or issued.
That erased keys ([L86](../bugs/L86.md)) and put IDs out of order ([W84](../bugs/W84.md), [L15](../bugs/L15.md)).

No rule for loans can mend W84. A node that restarts in a minority sees the same whether or not it issued higher IDs elsewhere and was then restored. It must refuse, or trust a clock.

| Option | Verdict |
|---|---|
| Have the destination confirm each new lease before its first bind | Mends only L86, for a far round trip in each takeover. Not built. |
| Trust the clock | An ID would go back with it |
| **No serials without a quorum** | Chosen |

**What it costs.** A node that restarts among a minority of its witnesses answers `catching_up`. Before loans, that was 709 to 1,263 misses in a partition of 40 s.
A machine that is asked to hand over there refuses and serves on, and one with a slowish disk holds on.

A takeover gained nothing from loans, which needed a session and so came no sooner than the lease. In `simulate takeovers --standbys --sync-ms 2`, where 48 sites lose their active machine in turn:

| | Missed, of 492,000 | p99.9 | Longest wait |
|---|---|---|---|
| With loans | 0 | 16.05 ms | 30.9 ms |
| Without | 0 | 16.03 ms | 29.1 ms |

**Smaller leases.** A start that no witness can speak for begins at the clock's bound, and the next must wait until the clock has earned its lease. That took up to 2.1 s, which loans hid.
With no spares to set aside, a lease is worth 32 ms, so the wait is at most 48 ms. A node that loses its witnesses now has at least 33 million serials left, where it had 268 million.
