# L2414: a full link seemed to draw a third of a device's key, where the manual says a fifth

**Not reproduced.**

**Found by** a model [reviewing the fixes after 0.4.0](../reviews/gateway-fixes-after-0.4.0.md). It measured 18% to 34% from devices whose count was stale, capped or 0.

| Tried | The full link drew |
|---|---|
| The simulator, for 300 s at 1, 5 and 20 kbit/s, with a count that is 10 or 30 s stale, capped or 0 | 20.0% in all ten cases |
| Real nodes and mock devices at 10 kbit/s, with a count that is 10 s stale, capped or 0, once each for 90 s | 19% or 20% in 19 of the 21 spans of 10 s after the first two. Two in a row had 26% and 28%, with a count of 0. |

The second span of each real run, in which the link became full, had 22% to 40%. A reading that included such a span would explain the report. The two high spans were not traced, and the host was overloaded.
