# Checks of the gateway that have changed

All are in `crates/keybraid/tests/processes/gateway`.

| Test | Change | Why |
|---|---|---|
| `a_key_that_both_machines_of_a_gateway_took_in…` | It sends the key to both machines at once, until the trail shows two pads. It used to restart the standby. The assertion is the same. | It failed, since a restarted standby now copies the row and takes nothing in twice |
| `a_failing_peer_costs_little_key` | It waits for earlier exports to end before it counts. The bound is the same. | They could be counted against the later calls |
| `a_peer_speaks_only_for_its_own_applications` | It issues `zoe`'s certificate itself | Enrolling no longer does |
| `a_relayed_key_outlives_a_move_and_then_the_gateways_disk` | It is no longer expected to fail, and goes on to delete both other books. | A first draft of that addition wiped three whole disks within 0.7 s, and lost the key. That is outside the fault budget, and `one-copy` takes 2 s to say so. |
| `a_thousand_rekeys_a_second` | It runs with `KEYBRAID_MEASURE`, and was ignored. Its limits are the same. | CI runs ignored tests, and has no idle cores |
| All | Links give 500 kbps, not 2,000. Those with an awkward peer wait for the books to catch up. | One network's files reached 39 MB, and a container has 64 MB for all |
