# P800: very slow links elsewhere make an ample link refuse its only pair

**Found by** a model stress-testing the network.

**What happens.** In a new network, a normal pair asks for 2.6% of its direct link's 200 kbit/s. It gets a few keys, and then `shortage` for 2 to 3 s. At one refusal the link held 94 kB, and had carried 232 bytes. No other pair was asking. Service returns by itself.

**Trigger.** Most of the map's links are far slower than this one (0.001 kbit/s, the least that is valid), and this one holds only a few seconds of its key. It does not show if calls start 4 s later, or if the other links make 2 or 200 kbit/s. So it is minor, and was not seen at Tidewater's rates.

**Promise broken.** B7: requests are served whenever supply exceeds demand.

**Cause.** `Quote::band`, crates/site/core/src/policy/admission.rs:57-59, measures a stock mostly against the median rate of all links. With a median of 1 byte a second, any stock counts as huge, and line 68 gives it the highest band, `most_band_s`: 6 s of this link's rate, or 150 kB, although the link is not rationing.

**The same mistake elsewhere** (read, not run). `Quote::paced`, line 82 of that file, also divides by the median. The refusals should recur whenever such a link is emptied, as by a new generation or `thaw --discard`.

**Fix.** Wherever a link is measured against the median, it counts as at most eight typical links.

**Test.** `very_slow_links_elsewhere_cost_a_young_link_no_call` in `crates/lab/sim/tests/scripted/supply/ample.rs` had 73 of 100 calls refused, and now has none.
It replaces a script on real processes that showed the bug only by timing: in 4 of 4 runs before the fix, and not in one run after it.
