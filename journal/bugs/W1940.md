# W1940: a site that keeps pausing has a green headline, and its takeover no reason

**Found by** a model using the dashboard.

**Trigger.** Pause a site's active machine for 100 ms in each second.

**Cause.** Calls wait in their sockets meanwhile, where no timer sees them. Nothing else was timed, and no site had a figure of its own.

**Fix.** Each machine times its lateness in waking, and the [diagnosis](../decisions/diagnosis.md) names it. A site shows its waits. The history notes each second in which a machine with a partner ran or synced 50 ms late, and the report gives that as a takeover's reason.

**What lost.** A new kind of condition would make a page unreadable to release 0.4.0, so these are kinds of alarm, which its report lists.

**Cost.** The reason is inferred from the times, so a hand-over within 3 s of a stall is put down to that stall.

**Test.** `crates/operator/dashboard/browser/slow.test.js`.
