# W19: full reserves hid a cut link and a shortage

**Found by** a model testing the files and commands.

**How it showed.** Once reserves were full, a cut link raised no alarm for up to 36 minutes. In a twofold overload, `plan --dir` gave a supply of 1.0.

**Cause.** A full link draws slowly, so its device's store fills. Every draw from that backlog counted as yield.

**Fix.** The leader also watches what a device makes: what was drawn, plus the change in its count. `no-key` is raised when that is overdue. `status` gives the total as `made_bytes`, and `plan --dir` takes the lesser of that and the intake.
A device that gives no count is judged by its draws, and planned at no more than its nominal rate.

**Cost.** A status call a second while a device has a backlog.

**Test.** `a_cut_raises_an_alarm_although_the_device_has_a_backlog` and `what_a_device_makes_is_told_from_…` in `crates/lab/sim/tests/devices/habits.rs`, and `a_link_yields_neither_…` in `crates/operator/cluster/src/measure.rs`.

**A count that has stopped** hides a backlog beyond it, since its status is that of a full store which is being refilled. Only drawing key to waste would tell them apart, and after a cut that key is the most precious.
So a full link whose device's count stands still, or is missing, reports its supply as unknown. It raises no alarm, since a sound link comes to that state too.
`a_links_supply_is_unknown_while_its_devices_count_has_stopped_below_its_backlog` in `crates/lab/sim/tests/devices.rs` tests it.
