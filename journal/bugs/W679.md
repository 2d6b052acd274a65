# W679: `status` and the metrics show nothing while every call across a gateway is refused

**Closed.** Refusals by the gateway's part in a call are counted in the metrics, and name their pair in `status`. A crossing pair counts as served only once its whole call has succeeded.

**Found by** a model testing gateways.

**How it showed.** A master gets 503 for every `enc_keys` for 25 s. `keybraid status` exits with 0, with "No alarms", keys being issued, 0.0 refused a second, and nobody going without. No metric counts a refusal, so the dashboard stays green and `KeybraidRefusals` cannot fire. Only `report` has the refusals, and it also counts each refused call as a key issued and collected.

**Trigger.** Any refusal that the gateway's part makes while calls to the peer get 2xx. In the script the peer answers 202 and its callbacks never come, as with a wrong `own_url` or a firewall. A slow peer (S675, P530) does the same.

**Promise.** docs/monitoring.md:17-19 and 34: "a pair that got a 503" is going without, the headline turns red, and `status` exits with 1. Line 61: an alert fires after a minute.

**Cause,** at `39c58c8e`. Refusals are noted for `status` only inside `decide` (crates/site/node/src/key_service/mod.rs, `refused.note_refusal`). In `decide_across`, `decide` succeeds and even notes the pair as served, and the refusal comes afterwards (crossing.rs:66, 93-94) or before it (53, 57-58). `answer` passes those only to the history.

**The same mistake elsewhere.** Seen once by hand: with a damaged `crossings.db` at the slave's node, every foreign key is refused, and `status` exits with 0 and says only that the node has yet to copy keys. Read, not run: a slave's 503 from `claim` (L660); a gateway whose `api_listen` cannot be reached, or which has no `[[peer]]` of that name; `failed` acknowledgements. The waits in `status` also leave out the crossing.

**Not covered.** The waits in `status` still leave out the crossing.

**Tests.** `bugs/cases/w679_status_hides_refusals_across_a_gateway.py`.
