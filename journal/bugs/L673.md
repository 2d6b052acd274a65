# L673: across a gateway, a master gets keys that its SKIP slave is refused

**Found by** a model testing gateways.

**How it showed.** Zoe is a SKIP router, enrolled with neither `--accept-single-path` nor `--refuse-single-path`, and has made her first SKIP call. Her network still calls each foreign key `relayed`, so her master gets it. She gets a final 401 for every one.

**Trigger.** Plain use, with the default enrolment.

**Promise.** docs/skip.md: "With neither, the nodes refuse its pairs such keys from its first SKIP call on". README.md: both ends or neither, except for a SKIP slave's key "from before its first call". docs/gateways.md says that such a slave gets 401, but not that her master is served meanwhile. With `refuse_single_path` the peer is refused, as it should be.

**Cause,** at `39c58c8e`. Every key that crosses is single-path, but `route_under` (crates/site/node/src/key_service/stand_in.rs:34) looks only at `shielded` and `refuse_single_path`. The core's rule for blind slaves (crates/site/core/src/service/issue.rs:25) sees only the pad, which takes two paths. The slave is then refused at crossing.rs:37-40.

**The same mistake elsewhere.** None seen. A blind master is refused at its own call.

**The first fix** had the gateway ask its node's core whether the slave had called by SKIP, and if so answer the peer with 401. The script then failed once on a busy host, and held in four quiet runs. There were two races.

| Race | Shown by |
|---|---|
| A call that the peer answers too late leaves a ready key at the master's node. If that is before the slave's first SKIP call, the next slow call gets the key, although the peer refuses new ones by then. | Pausing the slave's gateway for one call before the first SKIP call, and for one after. On release 0.4.0 it showed in 2 runs of 2, and not without the first pause. |
| If the gateway's core did not answer in 20 ms, or no machine was active, the slave counted as able to collect. | Reading |

The failing run had no standby, so the first is the likely one.

**Fix.** A SKIP slave's terms are [settled at enrolment](L21.md). One that refuses one path has no route, so no key is ever relayed for it, and none can be ready. The core is asked only until `finalise`, about the callers of 0.4.0, and the peer gets 503 while it cannot say.

A key that was relayed before an operator narrowed its slave's terms is still delivered, since only new keys need a route on the present terms. One from before a `restrict` is refused, as the operator has ordered. Such a key could wait as a ready one, and go to the master in a slow call. So a peer's final refusal (400 or 401) now drops the pair's ready keys at each of the master's machines.
Until the peer has refused an export, nothing here can know of the change, which is [W677](W677.md).

**Cost.** After `finalise`, an import asks one question fewer. A final refusal costs its pair's ready keys, and an errand to each of the master's machines.

**Tests.** In `crates/keybraid/tests/processes`:

- `no_key_is_taken_for_a_slave_that_could_not_be_given_it`
- `a_key_that_was_relayed_outlasts_a_narrowing_of_its_slaves_terms`
- `no_ready_key_is_given_out_once_the_peer_has_refused_its_pair_for_good`
- `before_finalise_no_key_is_taken_for_a_router_or_while_nobody_can_say_whether_it_is_one`. Its 401 rests on the gateway's question. Its 503 has other causes too, since a machine that cannot answer that has no pads either.
- `finalise_is_not_approved_if_a_router_has_called_by_skip_since_it_was_proposed`
