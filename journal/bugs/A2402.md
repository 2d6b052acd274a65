# A2402: a revoked caller got a key as a cut healed, once, in CI

**Not reproduced.**

**Found by** the script of [A190](A190.md), in a run of CI.

[A2200](A2200.md) closed six gaps that could each explain it, but CI's own run was never repeated. One gap stayed towards release 0.4.0, which greets after its queued messages.

**Tried.** The three scripts of A190 and the one of A2200 ran eight times each, on three shared cores of a host with a load of over 100. All 32 held. A190's no longer try cuts under 3.5 s ([T2463](../reviews/checks-to-restore.md)).
