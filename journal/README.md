# The journal

Each file records one [bug](bugs/README.md), design decision or review: the problem, the options tried with their numbers, and what went wrong. Its figures are
those of its day. [Performance](../docs/performance.md) has the current ones. [Status](status.md) says where each line of work stands, [an earlier page](status-at-0.5.0.md) where it stood at 0.5.0, and the [old changelog](changelog-to-0.4.0.md) what each earlier release changed.

## Keeping key single-use

- [binding-keys](decisions/binding-keys.md): why keys are stored at both nodes before anyone asks.
- [mixed-sizes](decisions/mixed-sizes.md): keeping that speed with mixed key sizes and an `Idempotency-Key`.
- [witnesses](decisions/witnesses.md): telling an old disk from a current one.
- [loans](decisions/loans.md): why no serial number is issued without a quorum.
- [views](decisions/views.md): one register in place of votes, stamps and rosters.
- [recorders](decisions/recorders.md): a second member for a machine that has no standby.
- [frozen-key](decisions/frozen-key.md): what to do with stored key when every disk may be a copy.
- [takeover](decisions/takeover.md): one process at a time, and the vote between two machines.
- [voters](decisions/voters.md): who votes, changing the list, and losing a machine at every site.
- [quicker-takeover](decisions/quicker-takeover.md): where the time and the link key go in a change of role.
- [takeover-with-a-backlog](decisions/takeover-with-a-backlog.md): a change of role while a million keys wait.
- [takeover-at-the-peak](decisions/takeover-at-the-peak.md): each millisecond of a takeover at 70% of a site's peak rate.
- [earmarked-keys](decisions/earmarked-keys.md): an heir that starts with bound keys, and where a takeover's time goes.
- [pulse](decisions/pulse.md): telling a busy partner from a dead one.
- [stalls-and-silence](decisions/stalls-and-silence.md): what a false alarm costs, and what was tried to make it cheap.
- [changes-of-role](decisions/changes-of-role.md): when a hand-over or a takeover can help.
- [comparing-ledgers](decisions/comparing-ledgers.md): sending only what differs.
- [chores](decisions/chores.md): pacing the work that no caller awaits.
- [ages-of-keys](decisions/ages-of-keys.md): one record of an issued key, with its age and lifetime.
- [serving-before-the-deeds](decisions/serving-before-the-deeds.md): a site on an empty disk, with a backlog to fetch.
- [quota-overdraft](decisions/quota-overdraft.md): a full quota slows a pair, and never stops it.
- [finer-rules](decisions/finer-rules.md): the thresholds and rare cases that the manual leaves out.
- [lost-replies](decisions/lost-replies.md): when a reply counts as read, and whom a quota stops.
- [moving-applications](decisions/moving-applications.md): keeping keys and the order of IDs through a move.
- [hybrid-keys](decisions/hybrid-keys.md): hiding every key from its relays and keepers.
- [renewing-masks](decisions/renewing-masks.md): erasing old masks, while any bundle still serves.
- [recovery-sites](decisions/recovery-sites.md): fencing a lost site, and moving its applications with no operator.
- [ending-an-estate](decisions/ending-an-estate.md): who ends a lost site's deeds.
- [tokens-follow-a-move](decisions/tokens-follow-a-move.md): a retry at its master's next home.
- [checks-on-a-stalling-host](decisions/checks-on-a-stalling-host.md): what runs beside what in CI.
- [wrapped-keys](decisions/wrapped-keys.md): a second copy of keys within one node, and of tokens.
- [deposits](decisions/deposits.md): such a key rests only on its keepers, across an upgrade too.
- [recording-ahead](decisions/recording-ahead.md): why every reply still waits for a sync.
- [link-devices](decisions/link-devices.md): drawing from devices that disagree.
- [outbox](decisions/outbox.md): each message waits for its commit, by its kind.
- [commit-order](decisions/commit-order.md): one sync and one round trip for a call.
- [round-trips](decisions/round-trips.md): from seven round trips in a rekey to five.
- [late-marks](decisions/late-marks.md): marking a key that a retry may have fetched over one path.
- [skip-terms](decisions/skip-terms.md): settling at enrolment whether a SKIP slave takes one path.
- [full-links](decisions/full-links.md): what a link with a full reserve draws from its device.

## Routing and shortage

- [routing](decisions/routing.md): the first rules for paths, admission and lot sizes.
- [rationing](decisions/rationing.md): prices with a memory, and floors that widen.
- [classes-and-rations](decisions/classes-and-rations.md): key kept for critical pairs, bulk and the reserves, and why bystanders are refused.
- [explicit-ration](decisions/explicit-ration.md): a ration in place of a steep floor, and critical pairs between bursts.
- [lots-and-bulk](decisions/lots-and-bulk.md): lots that follow what links hold, a ration for bulk, and pairs that ask for little.
- [refusing-while-there-is-key](decisions/refusing-while-there-is-key.md): shortages with three classes and mixed key sizes.
- [pacing-between-bursts](decisions/pacing-between-bursts.md): leaving key for modest pairs on links that burst.
- [areas](decisions/areas.md): routing a continent without hearing of every link.
- [long-runs](decisions/long-runs.md): why bursts and shielded keys collapsed, and how large a reserve is.
- [guarantees](decisions/guarantees.md): key held for critical pairs, and rates that are reserved.
- [distance](decisions/distance.md): far pairs that wait for nothing far.
- [slow-pairs](decisions/slow-pairs.md): supply for pairs that seldom ask.
- [fair-queues](decisions/fair-queues.md): modest pairs in a shortage, and why fair queues lost.
- [satellites](decisions/satellites.md): links whose key comes hours apart.
- [hard-paths](decisions/hard-paths.md): refusals on paths that are hard to find or to cross.
- [sharing-a-stock](decisions/sharing-a-stock.md): fairness between pairs of applications at the same two nodes.
- [solving-the-bound](decisions/solving-the-bound.md): computing the most that any routing could carry.

## The node

- [core-layers](decisions/core-layers.md): splitting the core into layers.
- [seams](decisions/seams.md): a file for each protocol, converting old stores once, and one table of calls.
- [design-pass](decisions/design-pass.md): an earlier reordering of the core's files.
- [growing-formats](decisions/growing-formats.md): messages and records that can gain fields.
- [daemon](decisions/daemon.md): driving the core, and connecting ahead.
- [http-and-certificates](decisions/http-and-certificates.md): the HTTP server, the client, and roles in certificates.
- [overload](decisions/overload.md): refusing the excess, cheaper standbys, and 1,000 nodes with them.
- [cheap-refusals](decisions/cheap-refusals.md): what a refusal costs, and a bound on the admitted rate.
- [meeting-an-overload](decisions/meeting-an-overload.md): why its first 50 ms decide, and callers that dial for each call.
- [limits-beside-0.5.0](measurements/limits-beside-0.5.0.md): the benchmark after the fixes at the limits.
- [past-capacity](measurements/past-capacity.md): what is served past capacity with those rules, and what stands in the way.
- [feedback-under-load](decisions/feedback-under-load.md): why a busy network stayed overloaded.
- [gathering](decisions/gathering.md): sharing commits on an overloaded machine.
- [overlapping-commits](decisions/overlapping-commits.md): rekeys in time on disks that take 70 ms.
- [simulator-threads](decisions/simulator-threads.md): one history on any number of threads.
- [simulating-a-continent](decisions/simulating-a-continent.md): what grows with the number of nodes.
- [handshake-storms](decisions/handshake-storms.md): callers who hang up and dial again.
- [quick-build](decisions/quick-build.md): a release build for half the CPU.
- [store](decisions/store.md): a journal in front of SQLite.
- [log-records](decisions/log-records.md): one record for a commit's keys, and packed pages.
- [threads-and-ticks](decisions/threads-and-ticks.md): a thread for the engine, and work in ticks, which both lost.
- [fewer-turns](decisions/fewer-turns.md): why a rekey costs more CPU than in 0.4.0, and what won some back.
- [creeping-memory](decisions/creeping-memory.md): why a locked heap grows, and what stopping that costs.
- [direct-calls](decisions/direct-calls.md): two compiler flags that save CPU, and why Tidewater missed rekeys at its start.
- [engine-work](decisions/engine-work.md): less work for a hub's engine.
- [work-for-each-rekey](decisions/work-for-each-rekey.md): what is left of that work, and what did not lessen it.
- [wakings](decisions/wakings.md): what a quiet node's waking costs, and code on huge pages.
- [profile-guided-build](decisions/profile-guided-build.md): the package's build, and each option's gain.
- [shards](decisions/shards.md): a design for a hub on many cores, not built.
- [audit-trail](decisions/audit-trail.md): a trail that outlives a node, and signed exports.

## Running a network

- [cluster-directory](decisions/cluster-directory.md): one directory, from which every change starts.
- [signed-editions](decisions/signed-editions.md): ordering changes without a controller.
- [revocation-and-trust](decisions/revocation-and-trust.md): what a revocation names, and what a CA file trusts.
- [approvals](decisions/approvals.md): two operators for each change, and pinned keys.
- [gateway](decisions/gateway.md): exchanging keys with another operator.
- [deltas](decisions/deltas.md): a large directory changes by signed deltas.
- [heads-and-pieces](decisions/heads-and-pieces.md): a signed head, on which a starting node waits with no limit.
- [whole-editions-at-a-million](decisions/whole-editions-at-a-million.md): their memory, and revocations that go ahead of one.
- [standby-machines](decisions/standby-machines.md): a standby's identity, clients and costs on real machines.
- [telling-the-operator](decisions/telling-the-operator.md): one answer for `status`, the page and the alerts, and one page for one cause.
- [tunnel-agent](decisions/tunnel-agent.md): keying WireGuard and IPsec.
- [proxy](decisions/proxy.md): protecting any TCP stream.
- [java-client](decisions/java-client.md): a client with no native code.
- [keys-in-an-hsm](decisions/keys-in-an-hsm.md): private keys and masks in a token.
- [changing-the-storage-key](decisions/changing-the-storage-key.md): on a running machine, through any crash.
- [diagnosis](decisions/diagnosis.md): saying why a pair is slow, and whether a machine is fit.
- [dashboard](decisions/dashboard.md): showing who is going without.
- [upgrades](decisions/upgrades.md): keeping a way back until `finalise`, and evacuating a node.
- [history](decisions/history.md): the record of use and refusals, and forecasts.
- [dashboard-by-city](decisions/dashboard-by-city.md): watching one part of a large network.
- [copying-the-trail](decisions/copying-the-trail.md): why a reply waits for its recorder's sync.
- [witnessing-the-trail](decisions/witnessing-the-trail.md): witnesses keep where a trail ends.
- [counting-keys](decisions/counting-keys.md): when a key counts in the history.
- [old-disks-and-revocations](decisions/old-disks-and-revocations.md): no earlier bundle or snapshot undoes a revocation.
- [gateway-register](decisions/gateway-register.md): a register of IDs for each gateway.
- [gateway-commits](decisions/gateway-commits.md): fewer commits in a row across a gateway.
- [gateway-shares](decisions/gateway-shares.md): a gateway's chores take turns in a bounded share.
- [unsafe-tunnel-layouts](decisions/unsafe-tunnel-layouts.md): refusing layouts that cannot be made safe.

## Testing

- [lines-in-the-laboratory](decisions/lines-in-the-laboratory.md): modelling TCP over poor lines, and what a long turn costs.
- [checker](decisions/checker.md): checking pad from the wire in bounded memory.
- [judging-shortages](decisions/judging-shortages.md): deciding whether a refusal was justified.
- [fault-search](decisions/fault-search.md): the simulator, and the bugs that its search found.
- [modelling-views](decisions/modelling-views.md): who votes, what the models changed, and the fault budget in the search.
- [load-generator](decisions/load-generator.md): playing 6,000 applications on two cores.
- [quicker-ci](decisions/quicker-ci.md): running the checks side by side.
- [steady-ci](decisions/steady-ci.md): what made CI fail by chance.
- [refusals-and-retries](decisions/refusals-and-retries.md): what the independent audit changed.

## Reviews

- [cryptographic-review](reviews/cryptographic-review.md): a model's review of the cryptography.
- [second-review](reviews/second-review.md): a model's review of the later code, and of the checker's excuses.
- [third-review](reviews/third-review.md): a model's review of every changed check, the certificate code and the change of voters.
- [fourth-review](reviews/fourth-review.md): the same for later checks, the shortage judge, and quicker takeovers.
- [retries-conversion-and-leases](reviews/retries-conversion-and-leases.md): a model's test of retries, store format 6 and leases, and of their changed checks.
- [impossibility-proofs](reviews/impossibility-proofs.md): a model's check of four claims that a bug has no fix.
- [independent-audit](reviews/independent-audit.md): a model's audit of the promises, from outside the code.
- [hybrid-keys](reviews/hybrid-keys.md): a model's review and tests of the mixing and the masks.
- [heads-and-atomic-changes](reviews/heads-and-atomic-changes.md): a model's test of signed heads, changes of files and constrained CAs.
- [after-the-last-fixes](reviews/after-the-last-fixes.md): a model's fault check of hybrid keys, heads and retries together.
- [pacing](reviews/pacing.md): a model's test of pacing between bursts.
- [ledgers-and-roles](reviews/ledgers-and-roles.md): a model's test of the comparison of ledgers, and of changes of role.
- [distance-and-supply](reviews/distance-and-supply.md): a model's test of far pairs and shortages, and of their changed checks.
- [views-recorders-and-wraps](reviews/views-recorders-and-wraps.md): a model's fault check of those three, and of the checks that they changed.
- [service-under-views](reviews/service-under-views.md): what views refuse that was served before.
- [deltas-and-guarantees](reviews/deltas-and-guarantees.md): a model's test of both.
- [tunnels-and-python](reviews/tunnels-and-python.md): a model's trials of the agent and the client.
- [upgrades-and-history](reviews/upgrades-and-history.md): a model's trials of both, with forecasts and the followed trail.
- [lost-sites](reviews/lost-sites.md): a model's trials of recovery sites, evacuation and deposits.
- [approvals](reviews/approvals.md): a model's trials of two-person control.
- [gateway](reviews/gateway.md): a model's trials of gateways.
- [cities](reviews/cities.md): a model's trials of areas, and of the tunnels' guard.
- [gathering-and-the-promises](reviews/gathering-and-the-promises.md): a model's floods of an overloaded node, and its check of each promise under faults.
- [commits](reviews/commits.md): a model's trials of overlapping commits and the early issue.
- [masks-and-callers](reviews/masks-and-callers.md): a model's review and trials of renewed masks, and of certificates in the trail.
- [older-scripts](reviews/older-scripts.md): the scripts of earlier bugs, run again under views.
- [last-check-0.4.0](reviews/last-check-0.4.0.md): what the last build of release 0.4.0 passed and failed, and [its seeds](reviews/last-check-seeds-0.4.0.md).
- [last-check-promises](reviews/last-check-promises.md): a model's check of each promise under faults, on the last builds of release 0.3.0.
- [last-check-scripts](reviews/last-check-scripts.md): those scripts, on the last build of release 0.3.0.
- [last-wraps-and-backlogs](reviews/last-wraps-and-backlogs.md): a model's reading of six late fixes.
- [changed-checks-0.3.0](reviews/changed-checks-0.3.0.md): every check that changed since 0.2.0, and which are looser.
- [changed-checks-after-0.3.0](reviews/changed-checks-after-0.3.0.md): narrower cases with no test.
- [changed-checks-reviewed](reviews/changed-checks-reviewed.md): which checks changed since 0.3.0 are looser, and what restores each.
- [protocol-fixes-after-0.4.0](reviews/protocol-fixes-after-0.4.0.md): recorded clients under faults, on the fixes to the protocol.
- [gateway-fixes-after-0.4.0](reviews/gateway-fixes-after-0.4.0.md): the same for gateways, guarantees and the operator's tools.
- [changed-checks-after-0.4.0](reviews/changed-checks-after-0.4.0.md): which checks changed, and which closed bugs have a narrower case.
- [store-and-takeovers](reviews/store-and-takeovers.md): a model's fault check of the log records, takeovers and the upgrade.
- [proxy](reviews/proxy.md): a model's review and trials of the proxy and the Java client.
- [changed-checks-for-speed](reviews/changed-checks-for-speed.md): the checks that the work on speed after 0.5.0 changed.
- [changed-checks-for-0.5.0](reviews/changed-checks-for-0.5.0.md): which checks changed with those, and which are looser.
- [features-and-protocol-for-0.5.0](reviews/features-and-protocol-for-0.5.0.md): a model's trials of HSMs and diagnosis, and its recorded clients under faults.
- [commit-order-and-hub](reviews/commit-order-and-hub.md): a model's reading of those changes, and of the last changed checks.
- [last-check-0.5.0](reviews/last-check-0.5.0.md): recorded clients under faults and through upgrades, on the last build of release 0.5.0.
- [last-check-seeds-0.5.0](reviews/last-check-seeds-0.5.0.md): its fresh seeds, and each that failed.
- [last-check-scripts-0.5.0](reviews/last-check-scripts-0.5.0.md): the older scripts, the audit, installing, and the switches that are off.
- [checks-to-restore](reviews/checks-to-restore.md): each check that is loose, fails by chance or was never run.
- [changed-checks-after-0.5.0](reviews/changed-checks-after-0.5.0.md): a model's reading of every check that has changed since.
- [changed-checks-at-the-limits](reviews/changed-checks-at-the-limits.md): which checks the fixes at the limits made weaker, and what restores each.
- [changed-checks-for-0.6.0](reviews/changed-checks-for-0.6.0.md): a verdict on each check that changed after those.
- [last-check-0.6.0](reviews/last-check-0.6.0.md): recorded clients under faults, past capacity and against the 200 ms, on the last build of release 0.6.0.
- [last-check-scripts-0.6.0](reviews/last-check-scripts-0.6.0.md): the older scripts, upgrades, the audit and installing, on the last build of release 0.6.0.
- [last-check-seeds-0.6.0](reviews/last-check-seeds-0.6.0.md): its fresh seeds, and each that failed.

## Measurements

- [baseline](measurements/baseline.md): the first commit that passed a full drill.
- [far-news](measurements/far-news.md): what a takeover costs the far nodes, and why 1,000 nodes still miss rekeys.
- [continent](measurements/continent.md): 1,000 nodes in three regions, through kills and changes.
- [flat-out](measurements/flat-out.md): pages of keys, a leaner server, and a runtime for each thread.
- [figures-at-7c3bf81](measurements/figures-at-7c3bf81.md): that release's figures, with their methods.
- [figures-at-98dc2bc](measurements/figures-at-98dc2bc.md): the figures before savings, the ration and quicker takeovers.
- [beside-old-commits](measurements/beside-old-commits.md): the scenarios and the benchmark beside `f181e46` and `57f07a3`.
- [node-cost](measurements/node-cost.md): what a rekey costs, and what made it cheaper.
- [stalls-and-ceiling](measurements/stalls-and-ceiling.md): aligned pairs, large batches, and how close a node comes to a server that does nothing.
- [peers](measurements/peers.md): side by side with `pqkd-relay`.
- [separate-machines](measurements/separate-machines.md): up to 1,000 nodes on real machines.
- [hybrid-and-calls](measurements/hybrid-and-calls.md): drills and `demo` with hybrid keys, beside 0.2.0.
- [beside-0.2.0](measurements/beside-0.2.0.md): cost and peak rates beside 0.2.0, a cheaper build, and a lost site at full load.
- [fixes-beside-0.3.0](measurements/fixes-beside-0.3.0.md): two drills, before and after the fixes.
- [recorders-and-copies](measurements/recorders-and-copies.md): what recorders beside standbys and copies of the trail cost.
- [release-0.4.0](measurements/release-0.4.0.md): five drills beside 0.3.0, with every run.
- [fixes-after-0.4.0](measurements/fixes-after-0.4.0.md): three drills beside 0.4.0, mostly on starved hosts.
- [first-redesigns-after-0.4.0](measurements/first-redesigns-after-0.4.0.md): slower than 0.4.0 in most cases, and worse at takeovers.
- [takeovers-after-the-loop](measurements/takeovers-after-the-loop.md): the takeover drill and overloads, once that loop was broken.
- [commit-order-beside-0.4.0](measurements/commit-order-beside-0.4.0.md): quicker with standbys and tokens, level at takeovers, and slower without them.
- [fresh-seeds-after-0.4.0](measurements/fresh-seeds-after-0.4.0.md): which seeds ran on which build, and what failed.
- [figures-before-0.5.0](measurements/figures-before-0.5.0.md): what the manual had for 0.3.0, 0.4.0 and later development builds.
- [release-0.5.0](measurements/release-0.5.0.md): that release beside 0.4.0 and the baseline, with every run.
- [speed-beside-0.5.0](measurements/speed-beside-0.5.0.md): the code's and the build's gains, and what got worse.
- [where-the-time-goes-after-0.5.0](measurements/where-the-time-goes-after-0.5.0.md): Tidewater on 118 machines after the work on speed, beside 0.5.0.
- [where-the-time-goes](measurements/where-the-time-goes.md): Tidewater on 118 machines, beside their limit, and pushed until it breaks.
- [fixes-beside-0.5.0](measurements/fixes-beside-0.5.0.md): steady load, takeovers and overload, before and after the next fixes.
- [release-0.6.0](measurements/release-0.6.0.md): that release beside 0.5.0, with every run.

The scripts in `measurements/` repeat some of these. A patch in `decisions/` is an option that was built and not kept.
`unfinished/` has patches for open bugs, each described on its bug's page.

None of them has passed CI. The script of W695 there needs a build of release 0.2.0.
