# L61: a fall of `key_lifetime_s` and a restart shortened a waiting key's life

**Found by** a model checking which changes the fault search draws.

**How it showed.** In virtual time, a key was issued under 900 s, the setting fell to 10 s, and its nodes restarted. The slave got 400 long before the 900 s were over. A takeover is such a restart too.

**Cause.** [L22](L22.md)'s fix kept the longer lifetimes of the past only in memory.

**Fix.** A stock's terms on the disk name the longest lifetime of any of its keys, and loaded keys get at least that. Store format 4 does not say, so its keys get the setting at the upgrade.

**Cost.** A restart gives all of a stock's waiting keys the longest lifetime that any of them had.

**Test.** `crashes::a_waiting_key_keeps_its_lifetime_through_a_fall_of_the_setting_and_a_restart`.
