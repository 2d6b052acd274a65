# W763: a guarantee ends when its slave is recovered

**Found by** a model doing a bank's daily work.

**What happens.** Alice has a guarantee to Bob, who has a recovery node, as `docs/production.md` advises. Bob's site restarts cleanly, which takes long enough to recover him. It is then back, and every link is sound. In the next shortage **nearly every one of Alice's calls is refused**, at half of her guaranteed rate. `status` gives the guarantee as `in_force`, with no `risk`: "survives the loss of any link". `guarantee-at-risk` is not raised.

**Trigger.** Any silence of 3.5 s at the slave's site, and a shortage before `evacuate --back`.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class", and "`guarantee-at-risk` is raised while a guarantee is not fully booked" (RTE20, RTE26). `docs/recovery.md` excepts only the master: "A guarantee does not follow its master there".

**Cause.** `crates/site/core/src/guarantees.rs:143` covers a call only if both nodes are those of the booking, and a recovery changes the slave's node without an edition. The alarm (`core/src/node/mod.rs:411`) and the report (`crates/operator/model/src/guarantees.rs`, `GuaranteeReport::new`) look only at the map.

**The same elsewhere.** For a recovered *master* the lapse is documented, but the reports are as wrong. While its site was down, `status` called the guarantee merely "at risk", and `plan --dir` said that it "survives the loss of any link". By reading, `status` says that too once the site is back.

**Fix.** The operator's tools book each of a pair's up to four placements in advance, and the map lists them under `recoveries`. A node honours the guarantee between any two nodes that have room. A new or higher rate is refused unless every placement fits, and unless every other guarantee keeps the room that it had for its own.

| Choice | Why |
|---|---|
| A recovery's paths have no backups | The lost site is the one failure that a guarantee survives. A recovery node with two links, one of them to the lost home, could never have one. So `guarantee-at-risk` stays raised until `evacuate --back`. |
| A link books the most that any one placement needs | A pair is in one place at a time. The sum would book up to four times the rate. A recovery also uses the pair's own backup room. |
| Recoveries are booked after all homes, from what is left | A map from 0.4.0 loses no path or backup when it is booked again. The packing is greedy, so a rate may be refused that moving others' paths would have admitted. |
| Different pairs' recoveries share no room | Several sites may be recovered at once. |

A guarantee from 0.4.0 gets its placements at the next whole edition. One that does not fit is reported as at risk, as after a link's removal.

**Tests.** `it_stays_in_force_with_an_alarm_while_either_application_is_at_its_recovery_node` in `crates/lab/sim/tests/scripted/guarantees.rs`; the unit and property tests in `policy/booking.rs`; `a_guarantee_needs_room_for_a_recovery_too` on processes; and `bugs/cases/w763_guarantee_lapses_after_a_recovery.py`, in a real shortage.

**Cost.** No message or write. More links hold key for guarantees, and fewer guarantees fit.
