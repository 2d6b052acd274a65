# L673: across a gateway, a master gets keys that its SKIP slave is refused

**Known issue.** Across a gateway, a master gets keys that its SKIP slave is refused.

**Found by** a model testing gateways.

**What happens.** Zoe is a SKIP router, enrolled with neither `--accept-single-path` nor `--refuse-single-path`, and has made her first SKIP call. Her network still calls each foreign key `relayed`, so her master gets it. She gets a final 401 for every one.

**Trigger.** Plain use, with the default enrolment.

**Promise.** docs/skip.md: "With neither, the nodes refuse its pairs such keys from its first SKIP call on". README.md: both ends or neither, except for a SKIP slave's key "from before its first call". docs/gateways.md says that such a slave gets 401, but not that her master is served meanwhile. With `refuse_single_path` the peer is refused, as it should be.

**Cause.** Every key that crosses is single-path, but `route_under` (crates/site/node/src/key_service/stand_in.rs:34) looks only at `shielded` and `refuse_single_path`. The core's rule for blind slaves (crates/site/core/src/service/issue.rs:25) sees only the pad, which takes two paths. The slave is then refused at crossing.rs:37-40.

**The same mistake elsewhere.** None seen. A blind master is refused at its own call.

**Fix to try.** Let `IssueRequest` say that the key is single-path whatever its pad does, so that the core refuses it for a blind slave, and answer the peer with 401.

**Runs.** `bugs/cases/l673_skip_slave_across_a_gateway.py`, on release programs of 39c58c8e. `after_the_first_skip_call` showed it in 2 of 2, and its control held in 1 of 1.
