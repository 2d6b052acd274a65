# Changed checks to review: CI, and the browser and process tests

| Check | Before | Now | Why |
|---|---|---|---|
| `a_node_that_was_down_has_the_deltas…`, `is_admitted`, `admits_alice` | The first answer counts | The same, but one connection may be closed first | A revocation closes open connections, as documented |
