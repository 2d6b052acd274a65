# K995: a collected key is still stored long after a site was lost

**Found by** the fault search, in 5,000 fresh seeds from 12094627950000. Two others, 12094627951460 and 12094627952753, left a call unanswered for 0.2 s. [S796](S796.md) traces those to [T560](T560.md).

**How it showed.** A slave read a key within its site under a token, and was recovered 0.1 s later. It asked again with no token. The recovery node rebuilt the key from its wrap, rightly refused it, and still stored it 114 s later, although its lifetime was 12 s.

**Cause.** A guest comes with no owner, so the ledger gave it the ten extra minutes of a key that may yet be issued. And its visit lacked the tokens that it came with. So once its source had stopped naming it, its slave's later keys did not finish it.

**Fix.** A guest has no more than a lifetime, and its visit takes those tokens.

**Cost.** One more message to each holder of a guest that comes already read. It was not timed.

**Tests.** `a_rebuilt_key_that_was_read_at_the_lost_site_…` in `crates/lab/sim/tests/scripted/recovery/finished.rs`, and seed 12094627950306 in `search.rs`.
