# L76: a removal did not count keys again after its order had lapsed

**Known issue.** So has one that is issued while `remove-standby` is suspended for a minute after its last check.

- **Found by** a model testing the fixes of [L66](L66.md) and [S63](S63.md).
- **How it showed.** The first machine restarted while `remove-standby` exported the trail, or the command was suspended for a minute. The site was covered again and issued keys with no shares, which a lost disk then took.
- **Cause.** The checks ran only before the export. An order is kept in memory, and was repeated as if it had held throughout.
- **Fix.** After the export the order is repeated and every check runs again. A last machine, whose trail must be whole too, is also refused if it has restarted, or went 10 s without the order.
- **Open.** A command that is suspended for a minute after its last check, before the machines are told. The order lapses, and a key within the node then has one copy once the standby has gone.
- **Why no further check helps.** The command can be suspended after any check, and a machine sees the same whether it is suspended or killed. So either the order never lapses, and a killed command leaves a site
  without cover or service for good, or the machine must refuse the edition if its order has lapsed. That needs a signed edition which is held back from the other nodes too, and under `up` the save itself ends the machine. It was not built.
- **Tests.** `a_standby_does_not_leave_if_it_was_in_step_for_a_key_during_the_export` and `a_last_machine_does_not_leave_if_it_has_restarted_during_the_export` in `processes/last_copies.rs`.
  `a_removal_that_is_suspended_after_its_last_check_loses_no_key` there is expected to fail.
