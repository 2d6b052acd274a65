# P1224: a far pair that rekeys every ten minutes is refused

**Known issue.** A far stock replaces its ready keys only after they have gone stale, at ten minutes. Beyond a 60 ms round trip, a call in the next second or so gets `warming_up`, even with `peers`. A pair that waits ten minutes between rekeys can meet that each time.

**Found by** a model testing long timers.

**Promise.** Calls are served whenever supply exceeds demand (B7). Only a first call gets [`warming_up`](../../docs/api.md#errors), and enrolling with `peers` avoids that.

**How it showed.** Six idle sites each rekeyed once with a slave 100 ms away, and again 600 to 601.25 s later. In two runs, three and four of them were refused. Ten seconds sooner, none was. At 80 ms, a pair that waited 601 s between rekeys was refused both times.

**Cause.** A ready key is stale after `UNISSUED_LIFETIME`, counted from the restocking that follows the pair's last call. `bind_up_to` (`crates/site/core/src/stock/source/ahead.rs`) counts it until it is discarded, and only then orders another.

**Fix to try.** Leave keys in their last few seconds out of that count, so that others are ready first.

**Test.** `bugs/cases/p1224_far_keys_go_stale_together.py`. It is idle for ten minutes, so a test in virtual time should replace it.
