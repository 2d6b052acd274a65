# K1114: a gateway with an empty disk sends one key under two IDs

**Known issue.** If `version_4_ids` differs from the form that a pair has had, and its gateway gets a retry after losing its disk and before copying the book, the slave can collect the same bytes under a second ID, with no mark of a repeat. After any call in that time, the first token after the next start is refused.

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** No key is [used twice](../../README.md#promises), and a pair [keeps the form of its first key](../../docs/gateways.md#set-one-up).

**How it showed.** Alice gets a key under a token, and Zoe collects it. The gateway comes back with an empty disk and `version_4_ids = true`, and cannot yet connect to Alice's node. Her retry gets 503, but Zoe then collects the same bytes under the version 4 ID. In a second script the cut ends, the gateway restarts, and a new token gets only `peer_unreachable`. Neither shows with the setting unchanged.

**Cause.** It is a remainder of [K1012](K1012.md). `label` (`crates/site/gateway/src/bindings.rs`) and `check_no_alias` (`export.rs`) read only this machine's book, whether or not it has caught up. `bind` then stores the wrong form there, and `merge` never replaces it. So a later run exports in that form first, and refuses the retry as an alias.

**Fix to try.** Unless the form is in `Labels`, have `label` ask the other books by `ask_enough`, and send nothing until they answer. Binding the form before the export would also stop the second ID.

**Test.** `bugs/cases/k1114_empty_gateway_sends_a_second_id.py`.
