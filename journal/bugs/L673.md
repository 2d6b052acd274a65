# L673: across a gateway, a master gets keys that its SKIP slave is refused

**Closed.** The gateway asks its node's core whether the slave is blind, and if so answers the peer with 401.

**Found by** a model testing gateways.

**How it showed.** Zoe is a SKIP router, enrolled with neither `--accept-single-path` nor `--refuse-single-path`, and has made her first SKIP call. Her network still calls each foreign key `relayed`, so her master gets it. She gets a final 401 for every one.

**Trigger.** Plain use, with the default enrolment.

**Promise.** docs/skip.md: "With neither, the nodes refuse its pairs such keys from its first SKIP call on". README.md: both ends or neither, except for a SKIP slave's key "from before its first call". docs/gateways.md says that such a slave gets 401, but not that her master is served meanwhile. With `refuse_single_path` the peer is refused, as it should be.

**Cause,** at `39c58c8e`. Every key that crosses is single-path, but `route_under` (crates/site/node/src/key_service/stand_in.rs:34) looks only at `shielded` and `refuse_single_path`. The core's rule for blind slaves (crates/site/core/src/service/issue.rs:25) sees only the pad, which takes two paths. The slave is then refused at crossing.rs:37-40.

**The same mistake elsewhere.** None seen. A blind master is refused at its own call.

**Cost.** A gateway's standby asks its partner in each call, and waits up to 20 ms.

**Tests.** `no_key_is_taken_for_a_slave_that_could_not_be_given_it`, in `crates/keybraid/tests/processes/gateway/repeats.rs`.
