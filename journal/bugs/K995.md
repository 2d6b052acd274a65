# K995: a collected key is still stored long after a site was lost

**Open, with no test in CI yet.** A collected key can stay on a node's disk long after a site was lost: `search --seed 12094627950306`. It is untraced.

**Found by** the fault search, in 5,000 fresh seeds from 12094627950000. Two others, 12094627951460 and 12094627952753, left a call unanswered for 0.2 s. They look like [T560](T560.md), and are untraced too.

**Cause.** Unknown. It ends as [K975](K975.md) did, and may be a remainder of that.
