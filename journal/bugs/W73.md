# W73: a refused share raises `shortage`, although no call was refused

**Found by** a model testing link key under faults.

**How it showed.** One of a node's two links yielded nothing. Every rekey between its own two applications was served on one share, and it raised `shortage`.

**Cause.** A stock raised the alarm for any order that it refused, also one for a share.

**Fix.** A refused share raises it only if its call has too few shares left to hope for, or a call has been refused for want of shares in the last 3 s.

**Cost.** None.

**Test.** `shortage_is_raised_for_a_refused_call_and_not_for_a_refused_share` in `crates/lab/sim/tests/scripted/keepers.rs`.
