# L28. An edition that dropped a running standby left both machines serving

- **Found by** a model testing the operator's tools.
- **How it showed.** After a hand edit or a lost race, both issued keys. Keys were lost and IDs went back.
- **Cause.** Only `remove-standby` and `apply` stopped a standby, and nothing revoked this one.
- **Fix.** A hand edit is made as its command would make it, and `pull` revokes a machine that only the losing side has. Both then take the order of [L11](L11.md).
- **In the core.** A first machine that loses its partner from the map closes the vote before it goes on alone, and a second machine without a partner stops serving. The tests are in `one_voice`.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `an_active_standby_that_is_edited_out_of_the_map_hands_over_and_is_revoked`, `a_standby_whose_change_loses_a_race_is_stopped_and_revoked`.
- **The script that first showed it** leaves keys between west's own applications uncollected, for which the removal is now rightly refused ([L66](L66.md)). With a slave that collects them, `9f647e8` lost 95 of 193 keys on its second try, and today's code none in four. The tests above need no luck, and require the standby's process to end.
As in the script, a master calls both machines throughout. Its IDs must rise, and the machine that stays must have every key. The script's race is now won by the standby's side, which most machines are on, so the test stages a loss, in which the standby follows.
