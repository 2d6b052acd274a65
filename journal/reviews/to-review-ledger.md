# Checks that changed with wrapped keys

None has had an independent check. Paths are under `crates/lab` or `crates/keybraid/tests/processes`.

## The judge

| Check | Change |
|---|---|
| Shares, in `check/src/wire/stock.rs` | It reads wraps from the deeds on the wire. Each pad must be bound, as long as the text and used once. No keeper can hold a mask now, so that test has gone. |
| `lost-with-both-disks`, past the budget only | The recorder counts where a mask's holder did. A site's own two disks count for a wrapped key too, and the search stops watching pads and deed once both machines have the key. **Looser:** shares outlived both. |
| `retry-after-restart`, past the budget only | It also excuses a token that went with the disks of its node and its recorder. **Looser:** the destination had it. |
| `tampering.rs`, `world/tamper.rs`, the fuzzers of packets | They no longer spare witness packets, which have gone |

## Tests

| Test | Change |
|---|---|
| `hybrid.rs` | The attacker now runs every other node |
| `hybrid/masks.rs`, and `a_holder_is_not_retired_…` | Eight tests of holders are deleted. Two are new. |
| `leaving.rs` | A leaving keeper no longer refuses pads. The test now shows that a key is wrapped anew once its keeper has retired. |
| `keepers/refused.rs` | The first attempt is refused because the recorder is not heard, where a keeper was not |
| `the_trail_names_the_key_whose_pads_…` | **Looser:** a keeper's trail names the pad, and only the source's names the key |
| `a_keeper_that_alters_…` | It also alters the deed, and wants 400. That case ends without the checker, which takes the altered text for a second use of its pads. |
| `a_lone_machine_with_an_old_disk_…` | It wants the first keys, wrapped and through another lost disk, where it wanted `catching_up` |
| `a_master_with_many_dead_slaves_…` | It waits 10 s for link key before each slave. Its keys have 2 bytes, so their pads are five times as long. |
| `revocation.rs` | Format 4 is staged without wraps. A revoked key within a node now has an `expired` entry after a lost disk. |
| `a_standby_leaves_only_once_…`, `a_removal_that_is_refused_for_a_waiting_key_…` | The key is shielded and a link is retired, since any other would be wrapped and let the standby go |
| `a_standby_does_not_leave_if_it_was_in_step_…` | Now `a_key_that_a_standby_stored_during_the_export_…`: it leaves, once no key lacks a wrap |
| `outlives_the_disk` (L66, L76), and L33's test of the upgrade | They wait until the keys are wrapped before the disk is lost. The second now runs for every format. |
| `a_site_with_no_voters_…` | It waits likewise, and passes. But a site that stays without witnesses has no recorder, so it cannot show that any more. |
| Two `a_node_that_has_lost_its_disk_does_not_retire_…` | The refusal comes from the node's own count, and has other words |
| C17, L21, L15 | Their tests assert the limit that the threat model states. C17's is deleted, since `a_key_goes_only_to_its_slave_and_only_once` sends the same bytes. |
| L78 | [Its proof](../bugs/L78.md#what-is-proved) is new, with a test of just that history |
| `the_seeds_of_open_bugs_…` | S60's seed shows its first symptom again, a moved slave that waits |
