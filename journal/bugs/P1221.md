# P1221: unused guarantees can cause a shortage until links have saved key for them

**Known issue.** Until a link holds 1.2 kB for each guarantee that is booked on it, their unused rate goes to nobody. Other pairs get `shortage` meanwhile if they need more than the unbooked rate, although supply exceeds demand. With hundreds of guarantees on a thin link, that takes minutes.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7).

**How it showed.** 25 guarantees booked 4.8 kbit/s on two young paths of 8 kbit/s, and asked for nothing. The only caller asked for 70% of the supply. It had 140 and 148 of 495 calls refused, while its node's links filled to 65 kB. With one guarantee of the same total rate it lost none. With 40 guarantees and a smaller load, it lost 80 of 1,200, and none in release 0.3.0.

**Cause.** The fix of [P761](P761.md), which gives this as a cost only in a shortage. `ForGuarantees::review` (`crates/site/core/src/policy/held.rs`) saves the whole booked rate, on backups too, until it has a key of 8,192 bits for each pair. That is 37 times what a pair with the usual key can take at once.

**Not mended.** A guarantee lets each pair take a key of any size at any moment, also just after a cut. So saving only for the sizes lately taken, or nothing for backups, would bring [P761](P761.md) back, and a guarantee outranks these calls. The sound fix is for a guarantee to state its key size, which needs a new field in the map.

**Test.** `bugs/cases/p1221_idle_guarantees_refuse_others.py`.
