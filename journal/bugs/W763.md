# W763: a guarantee ends when its slave is recovered

**Known issue.** A guarantee is not in force while either of its applications is at its recovery node, so a shortage can refuse the pair until `evacuate --back`. An alarm, `status` and `plan --dir` say so.

**Found by** a model doing a bank's daily work.

**What happens.** Alice has a guarantee to Bob, who has a recovery node, as `docs/production.md` advises. Bob's site restarts cleanly, which takes long enough to recover him. It is then back, and every link is sound. In the next shortage **nearly every one of Alice's calls is refused**, at half of her guaranteed rate. `status` gives the guarantee as `in_force`, with no `risk`: "survives the loss of any link". `guarantee-at-risk` is not raised.

**Trigger.** Any silence of 3.5 s at the slave's site, and a shortage before `evacuate --back`.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class", and "`guarantee-at-risk` is raised while a guarantee is not fully booked" (RTE20, RTE26). `docs/recovery.md` excepts only the master: "A guarantee does not follow its master there".

**Cause.** `crates/site/core/src/guarantees.rs:143` covers a call only if both nodes are those of the booking, and a recovery changes the slave's node without an edition. The alarm (`core/src/node/mod.rs:411`) and the report (`crates/operator/model/src/guarantees.rs`, `GuaranteeReport::new`) look only at the map.

**The same elsewhere.** For a recovered *master* the lapse is documented, but the reports are as wrong. While its site was down, `status` called the guarantee merely "at risk", and `plan --dir` said that it "survives the loss of any link". By reading, `status` says that too once the site is back.

**Partly fixed.** `guarantee-at-risk` is raised while either application is at its recovery node. `status` and `plan --dir` list the guarantee as not in force. From an auditor's folder, which lists no applications, only the alarm shows it.

**Still open.** No room is booked to a recovery node. A fix must book it in advance, for each of a pair's up to four placements, which changes the map's format and refuses rates that fit today. That was not tried.
Letting the pair outrank the classes with no booking would take key that other guarantees count on.

**Tests.** `an_alarm_lasts_while_either_application_is_at_its_recovery_node` in `crates/lab/sim/tests/scripted/guarantees.rs`. `bugs/cases/w763_guarantee_lapses_after_a_recovery.py` expects the lapse, and fails if `status` or `plan` hides it.

**Cost.** The alarm and the reports take no further message or write.
