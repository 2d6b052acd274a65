# Checks that changed for release 0.6.0

A model that wrote none of them read every change to an existing test, judge, script or rig from `533d7285` to `5c6cac2a`, and the changes to the product.
It built nothing, so "fails without the fix" is each author's word. It ran only the scripts below that have a count of runs, on a build of `fc8ef192`.

## Weaker

| File | What changed | Verdict |
|---|---|---|
| `scripted/standbys/stalls.rs` | S3703's test stops the devices, and allows 60 s in place of 30 | **Weaker in load and limit, and the old test was wrong.** By [its page](../bugs/S3703.md) no build could pass it, and the line needs 36 s. A second test has since restored the rest: thinner links that go on making key, and the old 30 s. |
| `search/left_behind.rs`, with `trial.rs`, `roles.rs` and `views.rs` | An heir may start without a key between two of its own applications, and must then get it back | **Weaker in that one case, and the old judge was wrong,** since an heir lacks such keys by design. Every other start is judged as before. The judge looks every 500 ms, so its half second is up to a second, which is still before the partner's return at 2 s. No planted bug shows that this second half can fail. |
| `scripted/delivery/ages.rs` | K3661's test asks 400 ms after the end in place of 20, and a rekey comes before the restart | **Weaker for K3661, and nothing is hidden:** the case of 20 ms must still fail, as [K4041](../bugs/K4041.md). The rekey spares the restarted node the running time that it had not stored. K3660's test keeps its 20 ms. |
| `https/src/turns.rs` | P3600's floods begin from nothing again, and their first 400 callers may wait 1 s in place of 0.7 | **Weaker than at `533d7285`,** whose staging rested on the bug [P4102](../bugs/P4102.md). The limit of 0.7 s stands for later callers, and for all as an expected failure of [P3605](../bugs/P3605.md). One flood meets the new limit exactly, but in virtual time. The burst's test is stricter. |
| `https/src/demand.rs` | A step up must be a rise within 40 ms and a surge within 240, where it was a surge within 40 | **Weaker, as the product is.** It is the stated cost of [P3606](../bugs/P3606.md), whose expected failure must now pass. The tests of bursts are stricter. |

## As strict, or stricter

| File | Verdict |
|---|---|
| `check/src/safety/lifetimes.rs` (`Outlived`) | Stricter. A disk that was lost before the call excuses nothing, and the planted `ForgetAges` must be caught. |
| `search/stalls.rs` | Stricter. Seeds with a pair within the site no longer skip the judge of keys left behind. |
| `sim/tests/search.rs` | Stricter. The seeds of P3590, W3802 and K3803 are the same, and must pass. So must L3801's, under the new judge, and two of P3592's. Its third must still fail, as [P4021](../bugs/P4021.md). |
| `l3720_entries_that_are_not_copied_again.py` | Stricter. The first key must get a copy, where it took new keys until one did. Its checks are the same. |
| `s2740_one_enrolment_outgrows_every_secret.py` | Stricter. The limit of 1 MiB and the 6,000 applications stand. A missing Secret or manifest is now a fault too, so the old case still fails, for that reason. |
| `a2408_revocation_in_a_batch_file.py` | As strict. It gains a case, and one revoked name in the staging. |
| `l2870_…py`, `l3064_…py`, `rig/kubernetes.py` | As strict. A function moved unchanged. |
| `t780_tests_that_cannot_fail.py` | Stricter by W2892 |
| `copies/many_leftovers.rs`, `scripted/waits.rs`, `scripted/deadlines.rs`, `supply/hitches.rs` | Stricter. The steps and limits of K3662, P560, P1265 and P2213 are the same, and must pass. |
| `processes/history.rs` | As strict. W2892's test waits for the time that the product now goes by, and asserts the same. |
| `scripted/counts.rs` | Stricter. W2894's test must pass, on the count that operators see, with three keys waiting and then none. |
| `scenarios/refusals.rs` | Stricter. Every critical rekey must be served, and P2793's first seed may have one refusal. |
| `s23_expiry_causes_takeovers.py` | As strict. Only a comment changed. |
| `gateway/src/search/shortfalls.rs` | Stricter. K2404's case is the same, and runs for a second home. |
| `scripted/restoring.rs`, `distance/inherited.rs`, `standbys/fire.rs`, `witnesses.rs`, `recovery/heirlooms.rs`, `devices/stored.rs`, `processes/gateway/outward.rs`, `moves/tokens.rs`, `standbys/heir.rs`, `backlogs/lost_disks.rs`, `scenarios/thin_supply.rs`, `throttle.rs`, `partner.rs`, `router/tests.rs`, `messages.golden` | They only gain cases. |

## Scripts that gave way to plain tests

| Script | Verdict |
|---|---|
| `l3881_…py` | Stricter. The tests cover keys within a site too, and bound the key's end on both sides. |
| `p3726_…py` | Stricter: five lengths of silence, a kill and a hand-over, and 3.07 s in place of 5 |
| `w2892_…py` | Stricter. The script could not fail, and took any doubt as enough. The test has no standby, since the cause needs none. |
| `l3902_…py`, `l4121_…py` | As strict only together with [L4043](../bugs/L4043.md)'s two expected failures. **The key that each script lost is still lost.** What is fixed is the missing alarm, and the freed token. |
| `p4180_…py`, `p4181_…py` | As strict: the same steps in virtual time, and no key may be issued. P4181's script could have failed by chance, since it needed a round trip of under 3 ms through a proxy. One try in four missed that. |
| `s4101_…py` | Narrower. The test requires draws of 1.5 times the link's rate, which gains on any backlog. It does not wait until the backlog has been passed. |

## Can a script fail by chance?

| Script | Runs as expected | Verdict |
|---|---|---|
| `l3720_…py` | 3 of 3, for each of its first two cases | Ordered by events. As it was run, an old line in the log could have ended the wait for a standby's vote. It now waits for a new one. |
| `s2740_…py` | 1 of 1 | Ordered by events. The open case starts no process. The other needs two of four machines to have taken the change before `sync`, which `apply` waits for. |
| `s4100_…py` | 3 of 3 | It must stop the witnesses within the heir's second. It looks every 50 ms, checks afterwards that it did, and has eight tries. The state then lasts, so a quick host changes nothing. A status call that stalls for 3 s would crash it. |
| `p4162_…py` | 3 of 3 | Ordered by the clock, with about 8 s to spare before the bug ends by itself. A slow restart only adds to that. |
| `p4_bursts_of_large_calls.py` | 1 of 1 | **Yes, so it is now [a measurement](../measurements/bursts_of_large_calls.py).** It allowed 200 ms to a node with a twentieth of a core, and the slowest rekey took 154. So CI again has no check of a critical pair beside such bursts on real processes. |
| A4142's case in `a2408_…py` | Not run | Ordered by sleeps, like the three beside it. A quick host changes nothing. It fails on one that takes 4 s for a command that should take under one. |

## Older changes, from `3fa2b11f` to `533d7285`

| File | Verdict |
|---|---|
| `models/order.rs` | Stricter. It explores deeds that pass through the standby, fetches by position, and replies after a takeover. It has the same properties, two more sites and one more planted bug. Its one new guard is the product's own rule. |
| `mid_call/order.rs`, `processes/standbys.rs`, `scripted/recovery.rs` | They only gain tests. |
| `search/trial.rs` | Stricter. A full quota buys no more time, and each key must end. Its test of keys that count after their end loses replies for longer, which is needed to keep the quota full, and asserts the same. |
| `search/recovery.rs` | Stricter. No pair is excused for its quota. |
| `search/roles.rs` | Stricter. It also looks for keys between two sites. |
| `search/clients.rs` | As strict. It no longer sends a slave to a copy whose daemon would not admit it ([W2320](../bugs/W2320.md)), which no real slave could reach. The random draws are the same. |
| `sim/tests/search.rs` | Stricter. Three seeds must now pass, W2320's by the change above, and 300 seeds with stalls and two planted bugs are new. |
| `scripted/standbys.rs` | **Weaker.** A needless mark failed the test at any of 100 starts, and now does so only at the first. For the rest it is the expected failure [P3302](../bugs/P3302.md), with no bound on its rate. |
| `scripted/bad_lines.rs` | **Weaker for P51:** 8 misses in 360 spells, where it was 1 in 60. That the lossy machine yields is checked six times as often. P52's test has another load, and must still show. |
| `scripted/restoring.rs` | Stricter. S76's steps must pass, and two expected failures are new. |
| `scripted/far_retries.rs` | Stricter. S88's steps and six seeds must pass. The three other seeds of S2424 pass whether or not it shows. |
| `client/tests/suite/rig.py` | As strict. The slow machine counts conditional tries apart, and the test allows two in a call. The rest is new. |
| `l3700_…py` | As strict. It waits for the trimming that it used to assume, and then stages and checks the same. |

## The product

The reading found nothing that loses a key, gives a wrong answer or breaks the upgrade. `Order::Silences` needs no gate: it is last in its enum, and release 0.5.0 skips an order that it cannot decode. That release also sends the `sent_at` and names its commits by the run, which the fixes of P3726 and W3802 rely on.
