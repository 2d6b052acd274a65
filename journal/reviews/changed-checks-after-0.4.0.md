# The checks that changed after 0.4.0

A model that wrote none of these changes read the diff from `e6b9ed0f` to `3341881e`: each check that was changed or deleted, and each changed page in `journal/bugs`.
It only read them, except where a row says **mended**. For those it ran the tests that the row names, in virtual time, and nobody else has reviewed them. It ran no script and nothing on real processes, and did not read most of the new test files.

"Decided" means that the rules for this release chose the looser behaviour beforehand.

## The search's judge

| Check | Verdict | Why |
|---|---|---|
| `refused-by-one-machine` (T560) | Looser, **mended** | No lasting hang can hide: it is asked again 200 ms later, when no attempt is in time, and each late reply is still a violation. But it also excused the *first* machine at exactly 200 ms, if the second had refused. A kill or pause in the next 200 ms then hid that. `the_second_machines_refusal_gives_the_first_no_more_time` now forbids it, and was not run without the change. A client of two machines may still wait 250 ms. |
| `queued` behind a long turn (T560) | As strict | The daemon counts that time too. The reply is still held to 200 ms from the call. |
| A copy that nobody has heard (T1351) | Looser, **mended** | It needs both ends' lost disks, past the fault budget, and [L78](../bugs/L78.md)'s proof covers it. But it also excused a 400 from that very copy, which the search's slaves do call. It no longer does. T1351's seed still passes, and no test stages that call. |
| 30 s more for a recovered slave (T1354) | Looser, with ground | 93 s, where it was 63. The manual lets the minute start again if the old node is silent. The key must still go, and `KeepStrays` is planted. |
| `can_store` (T1355) | Looser, with ground | It forgives only a rise of the lifetime that fell again within one pause or hung disk. No key is issued under such a rise. |
| `ForgottenByBoth` and `Stranded` (T781) | Stricter | One is narrower, and the other is gone. |
| T781's `open_bug` mark | Looser, no ground | It demanded that no seed with one bad machine use either excuse. By its page 47 of 300 still do, against 15 of 150 before. See below. |
| `retry-after-lost-disks` (T782) | Stricter | Each case that it excuses was excused before. |
| `one_lost_disk_excuses_no_new_keys_…` | Shows less than it seems | It has no wire, so nothing is ever excused there. The new unit test in `safety/answers.rs` is the real check. |
| Masks, deposits and `Owners` on the wire; retries after a move; a moved slave's read keys | Stricter | |
| Slaves that close | Looser, decided | Two in three unconfirmed calls now close. An unread close is never prompt in a slow seed, and never drawn under a small quota, because the key would be lost. |
| P1265's seed | As strict | It may show the same late answer as before, and a scripted test must. |
| S1352's seed | Showed nothing, **mended** | It was that bug's only test, and it passed with the fix taken out. `a_retry_that_can_get_no_pads_raises_no_storm` has under 300 packets a call with the fix, and about 2,900 without. |
| The other pinned seeds | Unknown | The closes moved their courses too. L232, L233, L234, W561, W580 and S1060 name no other test, and were not tried without their fixes. |
| The simulator's device | As strict | A draw of no bytes gives no key, as with the real client. |

## Scripted and unit tests

| Check | Verdict | Why |
|---|---|---|
| `one_that_no_retry_has_fetched_is_not` (K1002) | Looser, not decided | The plan was to refuse the retry. That [broke a promise](../decisions/late-marks.md), so a two-path key is now marked if its destination has restarted. That hides no loss and no missing mark. Three cases still forbid a false mark. |
| K1002's other tests | Stricter | 16 cases, where there were 7. |
| `moves/tokens.rs`, `keepers/deposits.rs` (W786) | Decided | Stricter on new keys for a retry. New tokens may now be refused for a lifetime. |
| `delivery/blind.rs`, `moved.rs`, L21's test | Decided | No new SKIP caller is noted. Three races with the news of one are no longer staged, although 0.4.0's names spread until `finalise`. |
| `trail.rs` (L1260) | Stricter | The earlier blackout still asserts that an entry was uncopied. |
| Protocol 4 in `recorders.rs`, `estates.rs`, `mid_call.rs`, `slaves_token.rs` | Decided | The other halves keep their assertions. Nothing now stages a recovered site that has let its recorder go. |
| `copies.rs` (L78), `guarantees.rs`, `quota.rs`, `frozen.rs`, `feigned_recovery.rs`, `slow_disks.rs` | Stricter | |
| `https/tests/evidence.rs` | Decided | Each close still has one exact fate. The one test that forbade only `Read` now forbids `Closed` too. |
| The store's `audit.rs`, the book's tests, `pads.rs`, the channel's tests, `pools.rs`, the golden files | As strict or stricter | No golden bytes changed. |
| The gateway's judge | Stricter | A mark no longer excuses a second pair. |
| The gateway's world | Narrower | Every seed is finalised, so only a few stories try the rules that hold during an upgrade. |
| `search/mixed.rs`, S1294's script, `runbooks.sh from-0.2.0` | Decided | They needed an older release beside this one. `repeats.rs` has P973's repeat after a restart. |

## Real processes

| Check | Verdict | Why |
|---|---|---|
| The interop scripts | Decided | They demand the same keys after a close and 400 after a reading, with no allowance for timing. They do not look for the mark, which `daemon/delivery.rs` does. |
| The rig's `Caller` | Decided | It shows each reading, so its scripts no longer try a close. |
| K948 on the layout that `--check` prints | As strict | No packet is allowed. |
| K948 on the refused layout | As strict again | For a while it excused up to 4.5 s of packets, where 0.4.0 leaked none. The cut is back since `66fd868d`, and none is allowed. The reload is marked as open. |
| K490 | Looser, decided | The scenario that failed, `wg set` at both ends, was deleted and not fixed. Its successor tries only files. |
| K960 | Looser, decided | Without kernel ESP the script removes the other connection, so its traffic check stages nothing. CI tries only `--check`. |
| K1282 | As strict again | It runs the printed layout, and the one that fails is marked as open. |
| S1110, K1285, K1091, `enclaves.rs` | As strict again | They went with the cut, and came back with it. |
| `gateway/catching_up.rs` (W452) | Looser, decided | A true repeat gets 503 and not `relayed`, once its print is lost. It changed again: see [below](#the-last-changes). |
| `gateway/repeats.rs` (K664, L673) | As strict | The second pair never gets the key. |
| `upgrade/waiting.rs` | Looser, no ground | `finalise --force` need only exit with 1 and print `south`, in any sentence. Not mended. |
| `upgrade/*.rs` | Decided | They wait for the conversion, and now open 0.4.0's folders too. |
| S1020's first function, W1082, S1211 | Stage less | Their assertions stand, but their moves no longer lack a recorder. |
| S1020 after a lost disk | Looser, decided | It demanded a new token at once. It now has other witnesses, and a former home that has a token. Its old staging demands `catching_up` instead, by W786's rule. |
| The Python client's silent slave | Looser, with ground | Keys may be issued for 3 s, as the threat model says, and not for 1 s. Each must then be collected. |
| W1210, W725 | Looser, not decided | `keys` now includes refused calls' keys, so they subtract the new `unseen`. The bounds are the same, but a reader of `keys` alone gets a higher count than from 0.4.0. |
| W1264's script | Replaced | `gateway/counts.rs` has the fixed part, and a new script marks one of three miscounts that are left. |
| L648, L1100, W1300 | As strict | Deleted for Rust tests of the new rules. |
| A58, A788, W763, W1292, K733, L936 | As strict or stricter | |
| A192, S952, S1010, L1310, `deltas.rs`, `races.rs`, `trusted.rs`, `inward.rs`, `outward.rs`, `skip.rs`, `monitoring.rs` | As strict | Staged under the new rules, or with new words. |
| P4, P410 (T780) | Stricter | Each must now show. Both do so by the clock, so either may fail CI on another host. |
| T782's script | A mark only | It reads source, and runs nothing. |
| `.ci`, `known_issues.py` | As strict | Every step is still run, and a limit still needs its test. `audit/` did not change. |
| The drill's proxy, now a process (T1494) | As strict | The checker still gets each packet before the events that follow it. |

## Closed, with a narrower case left

None of these has its own title in the list of known issues. Each should, as open or as a limit.

| Bug | What is left | List as |
|---|---|---|
| K490, K960 | Root's changes between two of an agent's looks, and the same key in two files that nobody has checked. The manual states both. | Limit |
| T781 | After one crash, a key that was just read can stay on **both** disks until it expires, although the node is back. K726's title has only a silent node. | Limit |
| K1361 | The key stays if the master's node also dies before it has stored the reading | Limit, with K726 |
| L1490, L1482 | A slave that closes at once with its reply unread loses the key after a minute of newer ones, or after `quota_keys` of them. It needs no token for that. | Limit, with L1200 |
| K1481 | At the master's limit, a slave that had timed out can lose its key, which 0.4.0 kept. Below it, collected keys still stay for their lifetime. | Limit |
| L78 | An imported key is lost if its gateway's book was restored too. A key that comes back gets a fresh lifetime. | Limit |
| K1093 | `--force` can retire most keepers at once, and IDs go with the last gateway and its neighbours | Limit |
| W1262 | A clock that is put forward while its machine is stopped still reads as time down | Limit |
| W1263 | A disk from after the last note hides up to 2 s of events, and `verify` passes | Limit |
| K1002 | Some keys that took two paths are marked as single-path | Limit |
| L21, L673 | A key that was marked or relayed before its slave's terms were narrowed is refused to that slave | Limit |
| W1681 | With no cover before a death, its row can begin 30 s early | Limit |
| T780 | S11's hung calls still show only by timing | Open, with S11 |
| K1744 | `--check` passes a file that leaves out the child that it named, and that traffic leaves in clear | Limit |
| S1020, W786 | A former home that has let its recorder go holds up tokens for a lifetime, mostly for nothing | Open |

K664, K1093, K1114, W790, W1263, K1481, K733, A791 and L78 are mended only from `finalise` on.

## The last changes

A model that wrote none of these read them, up to `de59bf42`, and ran nothing. It also read the changed tests of S1020, the Python client, the channel and nested tunnels, and agrees with their rows above.

| Change | Verdict | Why |
|---|---|---|
| W452's repeat (`b2952bee`), against its parent | Stricter on safety, looser on the answer | Other bytes under the ID must now get 400 or 503, and the true bytes must agree with that. The parent's 503 was wrong while the pad lived. But the product's answer picks the branch, so a needless 503 passes, and neither branch is sure to run. A pad that ends between the two calls fails the test falsely. |
| The same, against 0.4.0 | Looser, decided | 0.4.0 demanded `relayed`, and 503 now passes. It never tried other bytes. The checks of the mark and the waiting key stand. |
| Saving 5.3% ([P1542](../bugs/P1542.md), `29d04dfd`) | Tuned to the tests | No test changed, and the value cannot lose a key. But it was picked between two failures on those tests' own seeds, and no fresh seed was tried. The cause stands: rationed pairs pay for all savings. It should be listed as open. `decisions/routing.md` and `decisions/long-runs.md` still say 6%. The manual and the comments name no figure. |
| Looking for strays again (K1521, `7e71bb91`) | Sound, and a new test | It changes only when a source looks, and not which keys it names or ends. Once any application has moved, one read key with no owner makes its source scan all its keys every 5 s, for up to a lifetime. That was not timed, and the comment on `next_look` leaves it out. |
| A drill's masks (T782, `de59bf42`) | Stricter than 0.4.0 | The checker gets its missing input and no excuse, and a wrap under another mask is still a mismatch. It reads no `second-mask.key`, which a drill's new nodes lack. |
| A register's new keepers (S1740, `1bf15bba`) | Sound | An intact half of the former keepers meets each majority that stored an ID. Each of the gateway's machines is heard too, for IDs stored between two changes. That second guard rests on one node's book. |
| Hearing the gateway (K1741, `1bf15bba`) | Sound, but partial | It only adds a condition, and costs 503s after a blackout. An empty book meets it, and so does a retired gateway. So one bad disk during such a change can still give an ID to two pairs. Its page says so, and the known issues do not. |
| A child for each packet (K1744, `61b536a6`) | Sound, and as strict | The subtraction is exact, and it changes only printed advice. The unit test has new words for the same subnets. With three tunnels the two ends can differ (S1745). |
| Asking every application's node (A1746, `9b0b4e6d`) | Sound | It only adds refusals. They will send more operators to `--force`, which gives up the other checks too. The manual's table of refusals lacks this one. |
| Withholding under a pledge (K1502, `310a87f9`) | Sound, and stricter | `may_have_heir` includes the old condition. `used_twice` also counts a recorder's wraps, and the new test fails if it stages no takeover. |
| Withholding in `store_alone` (K1502, `2d0c6c12`) | Sound | Each writer of a token or wrap reaches it in the same step, and it withholds before it tells. Each default `Pending` became a `None` that waits for nothing, as before. A token's removal is now withheld too, which can only delay. |
