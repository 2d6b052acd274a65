# P1224: a far pair that rekeys every ten minutes is refused

**Found by** a model testing long timers.

**Promise.** Calls are served whenever supply exceeds demand (B7). Only a first call gets [`warming_up`](../../docs/api.md#errors), and enrolling with `peers` avoids that.

**How it showed.** Six idle sites each rekeyed once with a slave 100 ms away, and again 600 to 601.25 s later. In two runs, three and four of them were refused. Ten seconds sooner, none was. At 80 ms, a pair that waited 601 s between rekeys was refused both times.

**Cause.** A ready key is stale after `UNISSUED_LIFETIME`, counted from the restocking that follows the pair's last call. `bind_up_to` (`crates/site/core/src/stock/source/ahead.rs`) counts it until it is discarded, and only then orders another.

**Fix.** A far stock binds others for the ready keys that are in their last five seconds.

**Cost.** An idle far pair burns under 1% more link key, by that arithmetic. It was not timed alone.

**Test.** `a_slow_pair_has_a_key_ready_while_its_last_one_goes_stale`, in virtual time. It replaces the finder's script, which was idle for ten minutes.
