# Changed checks: deltas

| Check | Change | Why |
|---|---|---|
| `each_change_to_an_application_is_a_small_delta_…` | It counts seven deltas, where it counted six and had never passed | Enrolling a revoked name at another node is a move, whose ceiling takes a second edition. The limit of 2,000 bytes is as it was. |
