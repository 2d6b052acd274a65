# S2700: calls hang for seconds in a takeover by a machine that restarted 3 s before

**Known issue.** A site with thousands of callers and few cores misses rekeys for a second or two if it loses a machine within about 6 s of the other's restart. Callers have not all reconnected by then. The door now turns away those that it cannot reach, so calls fail where they hung.

**Found by** a model testing failover.

**Promise.** DSK28, and that every call is answered. The manual advises 10 s between two stops "in a large network". This one has two sites. **Takes** two kills, 4 s apart.

**Steps.** With 2,000 pairs at 6,000 rekeys a second, kill the masters' active machine for a second. Kill its partner 4 s after the first kill. Expected: a takeover like the first. Got: 803 calls had no answer for a second, and 3,660 rekeys were missed. At 9,500 a second and with a third kill, 2,632 hung and 16,074 were missed. No key was wrong.

**How often.** 2 of 2 runs of the release build, and 3 of 3 with the study's patches. With the kills 10 s apart, no call hung in 2 of 2.

**Cause.** A client dials a lost machine again at a random time within 6 s. So many have no connection to the heir, and all shake hands at once on its one core.

**Fix, in part.** For 6 s after its partner's return, a machine's replies give a time within which to dial it: 3 ms for each caller. The Rust, Python and Java clients heed that. So it helps sites with well under 2,000 callers.

That time is now divided by the machine's cores, down to a second. With two cores, 2,000 callers and 6,000 rekeys a second, the second kill missed 299, 288 and 0 of 66,000, where it had missed 597, 381 and 528. No call hung in either.

**That hint was mostly wasted.** Counting the restarted machine's connections showed 380 new ones a second whatever the hint said, which is the clients' own 6 s. The heir gave the hint from the moment that its partner *died*: the loss of the first of their two connections is reported as a new one. A client heeds the hint once in 6 s, so it spent that on a dead machine. The hint now ends with the last connection, at no cost.
With the find's load and all processes on eight cores, by turns, the two kills missed 899, 470 and 289 of 66,000 rekeys before, and 7, 0 and 68 after. So the earlier trials of a pace, above and below, say little.

With one core for each machine the hint is 6 s anyway. No call hung in four runs without this fix, and 1,564 to 7,078 rekeys were missed. With it and 1 ms for each caller, one run missed 2,367: callers came at 1,000 a second, and the door let in about 450.

**What is left.** A handshake takes about 1.2 ms of one core of that host, of which 29% is the kernel's. So 2,000 take 2.4 s of a core that is already a third busy, and one core cannot be ready in 3 s. The script still showed a hung call on its two shared cores. By reading, the door turns nobody away while under 400 wait, and newcomers go first.

**What did not work.** At 1 ms for each of 2,000 callers, five runs of six had no call hang, where all five of 0.5.0's had 74 to 846. But as many rekeys were missed, and in two runs the handshakes made thousands of calls late before the second kill. One core of that busy host, beside its other work, seemed to take about 400 a second. So no pace connects 2,000 callers in 3 s.

**Fix to try.** Do not report a site as covered until most of its callers are connected to both machines. That would protect an upgrade, but not two failures.

**Tests.** `callers_hear_of_a_return_for_a_while_and_at_a_pace_that_suits_their_number` in `crates/site/node/src/engine/partner.rs`, and `callers_dial_a_machine_when_its_partner_says_that_it_is_back`, in `crates/site/etsi/tests/hints.rs`. The first also requires that the hint ends with a disconnection. No test covers the engine's part in that. `a_kill_just_after_the_heirs_restart`, in `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py`, shows the rest by timing. It is smaller than the find: 1,000 pairs on two shared cores.
