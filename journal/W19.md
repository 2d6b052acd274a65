# W19: full reserves hid a cut link

**Found by** a model testing the files and commands.

**How it showed.** Once reserves were full, a cut link raised no alarm for up to 36 minutes.

**Cause.** A full link draws slowly, so its device's store fills. Every draw from that backlog counted as yield.

**Fix.** The leader also watches what a device makes: what was drawn, plus the change in its count. `no-key` is raised when that is overdue. A device whose count cannot be believed is judged by its draws, as before.

**Cost.** A status call a second while a device has a backlog.

**Test.** `habits::a_cut_raises_an_alarm_although_the_device_has_a_backlog`.
