# W1681: a machine's death has no row in the history, and 8 s without cover read as 2

**Found by** a model using the dashboard.

**Trigger.** Kill one machine of a site that has two, and restart it 8 s later.

**Cause.** Only a whole site's time down had a row. And the history had `no-cover` only once the alarm was raised, which waits 5 s.

**Fix.** A machine records `no-cover` from its first sample without cover, and the report lists it if it lasts 3 s. A machine is `stopped` while it has recorded nothing and its partner has served without cover.

Every machine saves each sample, so its own record ends within a second of its death. An idle one used to save every 30 s, so its row began up to that much early if the partner had had no cover before, and so did a lone machine's time down.

**What lost.** A new kind of condition would make a page unreadable to release 0.4.0.

**Cost.** An idle machine writes its sheet every second, as a busy one does. Records of release 0.4.0 keep the 5 s delay.

**Tests.** `a_machines_death_is_in_the_report_for_as_long_as_it_lasted` and `an_idle_machine_saves_each_sample`, in `crates/keybraid/tests/processes/history.rs`, and one of the report's own.
