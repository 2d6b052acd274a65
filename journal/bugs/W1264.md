# W1264: `report` can still miscount a retry across a gateway or a move

**Known issue.** For a foreign slave, `report` counts a key again if its master repeats an answered call at the site's other machine, or after a restart. For a foreign master, it can count a key whose import or collection was then refused. It misses the keys that a refused call took, if the retry gets them only after its master has moved.

**Found by** the model that fixed [W1210](W1210.md), by reading.

**Promise broken.** "A retry under the same `Idempotency-Key` adds none" (`docs/history.md`).

**Cause.** The core stores whether a call has seen its keys, but does not hear of a gateway's refusal. So the fix of W1210 keeps that in one process's memory (`Exported`, in `crates/site/node/src/history/notes.rs`), which brought the first case. A foreign master's keys are still counted as the core answers. Since the fix of [W1212](W1212.md), a new home counts no key of the old one's, although its deed may say that no call has seen it.

**Fix to try.** Tell the core how each call across a gateway has ended, and let it count then.

**Test.** `bugs/cases/w1264_report_counts_a_retry_across_a_gateway.py` expects the first failure. The others were not run.
