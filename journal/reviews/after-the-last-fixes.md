# After the last fixes

A model that wrote none of the code tested `e23a296d` on real processes, and read the last fixes and their changed checks.

## One of L88's seeds still loses a key

[L88](../bugs/L88.md) names two seeds, and is listed as fixed. The first passes, as does [L89](../bugs/L89.md)'s. The second fails within the fault budget, and at that commit no test has it:

```text
$ keybraid search --seed 5497558144240
seed 5497558144240: NeverCollected at 5.410 s: pair 0 got NotFound for 19dd02b4-6000-800d-8002-c385f9d30aa0
```

The master's site has a standby. Its active machine is copied, paused and cut off, and a hand-over follows. The copy then stops, and the original returns as a machine of every node is killed.
The cause was not traced. The fix makes only a lone source wait: `outlasts_rival` is true at once for any other.

## The promises

Clients that share no code with Keybraid recorded every call, with and without an `Idempotency-Key`. Each run had 60 pairs and 45 s of faults, with data in memory. None was repeated.
The first four ran two at a time on four cores of a busy machine, the first two beside the audit. The last had no other run beside it.

| Run and seed | Faults | Keys compared | Calls not served in 200 ms, with no excuse |
|---|---|---|---|
| Takeovers, 1131 | Kills, stops, pauses, restored disks | 16,188 | 376 of 22,660 |
| Revocations with standbys, 1132 | The same, an empty disk, cuts, 5 revocations | 13,254 | 522 of 19,232 |
| Overlapping faults with standbys, 1133 | Kills of one machine and of all, pauses, empty disks, cuts, moves, a hand-over | 14,060 | 178 of 20,811 |
| Revocations without standbys, 1134 | Kills, pauses, a cut, an empty disk, 9 revocations | 17,414 | 13 of 29,197 |
| Takeovers, 1135 | 4 hand-overs, 7 pauses, 2 empty disks | 16,020 | 0 of 24,049 |

| Promise | Result |
|---|---|
| Both ends get the same key, or neither | No two ends differed. 136 keys were lost, all by slaves that dropped a reply on purpose and had no token ([C17](../bugs/C17.md)). |
| No bit is used twice | Held for end-to-end key. Clients cannot see link key. |
| An ID goes to one pair, and a pair's IDs rise | Held |
| An acknowledged key survives a crash | Held for 2,703 keys that waited through a kill or a lost disk |
| A retry under a token gets the same keys | Held in 2,603 repeats of `enc_keys` |
| A revocation holds | Held in 294 calls by or for the revoked, and 902 for their earlier keys |
| Service or a refusal in 200 ms, through takeovers too | **Missed in the four crowded runs**, and held in the last. Most misses were `overloaded`. Three calls to a stopping machine got no answer, and 18 refusals were late. No call hung, and every pair was served again. |

Two `dec_keys` that spanned their node's pause of 3 s got `overloaded`, as in [P3](../bugs/P3.md). The checker caught all 23 defects that were planted in the last record. Its other complaints are no bugs:

- In 181 trail entries the paths' bits do not add up. All are of pairs within one node, whose keys list the paths of both shares.
- Three `status` calls, and one call out of range, got `catching_up`.
- One key was "issued for an unheard node". The master's own node had restarted, and answered 2 ms before the recorder saw it listen.

The [audit](../../audit/README.md)'s `smoke` and `smoke-standbys` broke no safety promise, and each caught 84 of 84 planted defects. They missed 0 of 3,240 and 52 of 3,600 rekeys.
Not tested: power cuts, slow lines under load, and more than one host.

## Changed checks

No Rust test was run for this review. The seven scripts of A60, A61, S89, W95 and L90 ended as expected.

| Check | As strict? |
|---|---|
| L95's test | Stricter: the lab's checker now sees the retry too |
| S95's test | **Not quite.** After each cut it rekeys 10 times a second, and did so 20 times. It does now demand two paths. The cuts are as they were. |
| L88's and L89's tests | Yes, but none of their three seeds is in a test |
| L90's script | Stricter: a second case, and the reason for the refusal. Its control is gone, and L87's test has that case. |
| A60's, S89's and W95's scripts | Stricter: they must pass |
| `spread/search.rs` | Stricter on what a machine owes. Looser on needless stops: one that lacks an edition from before its start may stop again, as A60's fix requires. Seeds and planted mistakes are unchanged. |
| A61's script | Yes. The fixed case is an easier one, but the first is kept as open, and gave the revoked caller 191 keys. |
| P7's script, in `d12667b8` | Yes: it keeps its load and adds two. All six of its figures were reproduced. The old load now holds, and nothing would show if it failed again, so it should be a `fixed` case. |
| `.ci/run` | Yes. Every step is kept, and `together` failed when given a failing command, pipe or nested function. |
| `known_issues.py`, `test_harness.py` | Yes. The checks for a repeated entry and a wrong link are gone, since the list is generated and compared. That comparison has no test. |

## Gaps, from reading

- The search of editions has only exact clocks and editions with heads, so it never reaches `hearsay.rs`. No planted mistake stands for A60.
- A60's and A61's scripts allow keys in the first 7 s, as before the fixes. The fixed cases gave none.
- `replace` takes a standby that the operator cannot reach for dead whenever its active partner has no cover, even if it is only catching up. It did so before L90's fix too.
- `sync` reports success if its question about awaited editions fails for any reason.

## The changelog

Its upgrade was followed on three nodes of release 0.2.0. Every command succeeded, a key from before was collected, and a new key within one node was hybrid.
The options, fields, alarm, store format and check value that it names are in the code. Its other claims were not all traced. Two omissions:

- Every change of the directory exits with 1 while a node awaits a lost edition, and not only `sync` and `pull`.
- "Keys are hybrid" does not name its exceptions: earlier keys, and [K30](../bugs/K30.md).

## Again, with views and recorders

A model that wrote none of the code tested a release build of `acebed48`, by the method of [the test of views](views-recorders-and-wraps.md#method): eight pairs, half within one node and half with tokens.
The checker first caught five defects that were planted in replies: a mismatch, a reused key, a reused ID, a falling ID and a lost key.
Each run had 150 s of faults and a new seed, and none was repeated. They ran three at a time on four cores of a busy machine, with data in memory.

| Seed | Nodes and standbys | Faults | Spells | Keys | Answers after 200 ms |
|---|---|---|---|---|---|
| 9201 | 4 and 1 | An old disk, empty disk or second copy at one member, and an ordinary fault at the other | 19 | 6,172 | 68 of 14,803 |
| 9202 | 4 and 0 | The same | 19 | 6,739 | 162 of 15,624 |
| 9203 | 5 and 2 | Ordinary faults and one bad machine anywhere, with two fifths of the calls shielded | 20 | 6,812 | 15 of 15,716 |
| 9204 | 4 and 0 | Recorders killed in turn, perhaps a blackout, and then the leader's disk | 9 | 6,379 | 1 of 14,377 |
| 9205 | 4 and 1 | Up to three ordinary faults, at twice the rate of calls | 36 | 10,715 | 381 of 27,251 |
| 9206 | 5 and 2 | As 9201, with a round trip of 50 ms between nodes | 20 | 5,678 | 39 of 14,805 |

**No key of the 42,495 was lost, reused or different at its two ends.** IDs rose, retries were exact, repeats were marked, and no process crashed. The trail named every key of run 9205, the one in which it was checked.
Every pair was served within 2.5 s of each spell's end. Late answers include those of paused and cut machines, and were not sorted by cause, so these runs do not prove the 200 ms. No running machine took 3 s.
Three earlier runs, with 16,648 keys on a build from before the last fixes, also found nothing.

**Not tried:** a lasting shortage, power cuts, clock jumps, full disks and more than one host. Reused pad does not show at a client.

| Change | Verdict |
|---|---|
| [T210](../bugs/T210.md)'s check of bystanders | **Not as strict as 0.2.0's.** Its own case is fixed, but after an earlier shortage 2,800 needless refusals still pass: [T240](../bugs/T240.md). |
| The plant `RefuseForEver`, now caught by a script | **As strict for that plant, and weaker for the search.** The script passes without it and fails with it, and both were run. But it fails because a copy has not stopped, before it asks for service, so no plant shows that the search finds a node that is shut out for ever. Only `ClaimUnfit` still shows that it finds a hang. |
| [W210](../bugs/W210.md) and [P210](../bugs/P210.md) | Only read. They choose refusals and the order of binds, and no risk to safety was seen. |

Two doubts about service in a rationed stock come from that reading, and were not staged:

- A greedy pair must leave the whole allowance for modest pairs in keys of its own size, so one with a rare size may get less than its share. The test's greedy pairs all use one size.
- A call that times out because the peer is silent is put down to key, and does not make the peer suspect, until the ration ends.
