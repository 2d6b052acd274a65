# Changed checks: deltas

| Check | Change | Why |
|---|---|---|
| `each_change_to_an_application_is_a_small_delta_…` | It counts seven deltas, where it counted six and had never passed | Enrolling a revoked name at another node is a move, whose ceiling takes a second edition. The limit of 2,000 bytes is as it was. |
| The search in `spread/search.rs` | Each delta is signed a millisecond after the edition before it, as whole ones were | The model's starts need distinct times. Its draws and checks are as they were, and it now runs the relay too, with two more plants. |
| A61's `the_old_release_signs_after_the_new` | It first takes the directory through an upgrade from format 1, and is expected to hold | The old command cannot change a network that was made at format 2. The checks are as they were. |
