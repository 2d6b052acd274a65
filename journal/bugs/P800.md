# P800: very slow links elsewhere make an ample link refuse its only pair

**Known issue.** Very slow links elsewhere make an ample link refuse its only pair.

**Found by** a model stress-testing the network.

**What happens.** In a new network, a normal pair asks for 2.6% of its direct link's 200 kbit/s. It gets a few keys, and then `shortage` for 2 to 3 s. At one refusal the link held 94 kB, and had carried 232 bytes. No other pair was asking. Service returns by itself.

**Trigger.** Most of the map's links are far slower than this one (0.001 kbit/s, the least that is valid), and this one holds only a few seconds of its key. It does not show if calls start 4 s later, or if the other links make 2 or 200 kbit/s. So it is minor, and was not seen at Tidewater's rates.

**Promise broken.** B7: requests are served whenever supply exceeds demand.

**Cause** (read, and consistent with the metrics; not confirmed by a patch). `Quote::band`, crates/site/core/src/policy/admission.rs:57-59, measures a stock mostly against the median rate of all links. With a median of 1 byte a second, any stock counts as huge, and line 68 gives it the highest band, `most_band_s`: 6 s of this link's rate, or 150 kB, although the link is not rationing.

**The same mistake elsewhere** (read, not run). `Quote::paced`, line 82 of that file, also divides by the median. The refusals should recur whenever such a link is emptied, as by a new generation or `thaw --discard`.

**Fix to try.** Bound `measure` from below by a fraction of the link's own rate, as it is bounded from above by `3.0 * rate`. Do the same in `paced`.

**Runs.** The script showed it in 4 of 4 runs (3 under the runner), with 35 to 51 refusals each. Its control held in its one run. It is marked `by-timing`, since a slow start lets the link fill before the first call.
