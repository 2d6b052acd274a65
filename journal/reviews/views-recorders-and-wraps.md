# A test of views, recorders and wrapped keys

A model that wrote none of them recorded what clients sent and got on real processes, and held that against the promises. It also checked the tests that the three changed.

## Method

Each machine had its own address in one network namespace, on four busy cores. Eight pairs, half within one node and half with an `Idempotency-Key`, each rekeyed 5 to 10 times a second.
A fifth of the keys waited up to 25 s, so some were held across every fault. Masters repeated tokens, hung up and called second copies, and slaves asked twice.

| Promise | Checked by |
|---|---|
| The same key at both ends, which outlives a crash or one lost disk | Each slave asks until it has the key. A 400 is a loss. |
| No key or ID twice, and rising IDs | Every reply, and each aligned 8 bytes |
| A retry is exact, and a repeat is marked | Two fifths of the tokens, and 15% of the keys, are asked for again |
| Nothing weaker | Sizes, and the marks for shielded and single-path keys |
| No hang, and service returns | No running machine takes 3 s, and every pair is served within 20 s of a fault's end |
| The trail names each key | One run of ordinary faults |

## What held

About 245,000 keys went through 600 random spells of faults and the staged cases below. Most runs were on builds from just before wrapped keys were merged, and 55,000 keys on the merged code.
Within the fault budget, only L200 lost a key or gave a wrong answer. Two runs stalled because the test's delay of writes made a start take 25 s, and none did once it held back only the first write after each sync.

| Tried | On |
|---|---|
| Up to three of kill, SIGTERM, pause, cut, one-way cut and 3 to 30% loss, 0 to 1.2 s apart | 1 to 6 nodes, with and without standbys |
| Those beside one old disk, empty disk or second copy, and a second kill during recovery | 2 to 6 nodes |
| Up to three recorders killed in turn, perhaps a blackout, and then the leader's disk | 4 and 6 nodes, once with 25,000 keys issued in large batches and many held |
| Round trips of 10 to 40 ms, 1% loss, and writes held back for up to 40 ms so that a kill drops them | 4 to 6 nodes |
| A lost disk straight after a change of witnesses, `retire-node` of the recorder, `remove-standby`, `add-standby`, a move or a true `take-over` | 4 and 6 nodes |
| Each machine's disk in turn, in an idle network | 4 nodes |
| An upgrade from release 0.2.0 with over 100 unfinished keys, by SIGTERM and by SIGKILL | 1, 2 and 4 nodes |

One fault of a relay or of a site's machine cost no refusal at the other machines, and the slowest call took 125 ms. The exception was 10% loss at one machine of a site: 6 of 453 calls were refused.
With any one or two other nodes down, in networks of three and four, `west` served every master that it did under 0.2.0, also after a restart, as long as its recorder had been replaced first.

## What did not

- [L200](../bugs/L200.md): a disk that is lost during the upgrade loses keys and tokens.
- [S200](../bugs/S200.md): after a blackout, `examples/small.toml` stayed down if the missing node was a recorder. With the fix it serves in 1.5 s without either relay. Without `east`, pairs within `west` wait, where 0.2.0 served them.
- As the threat model says, a sole node loses keys with its disk, and its two copies both serve. Five keys went with a second disk while `one-copy` was raised. A moved master's retries get new keys, as the manual says, so that check was not judged in the runs with moves.

**Not tried:** real power cuts, clock jumps, full disks, expiry, a false `take-over`, and more than six nodes. Reused pad does not show at a client.

## The changed checks

| Check | Verdict |
|---|---|
| `nor_does_one_whose_disk_is_of_store_format_4`, deleted | Nothing tested what the conversion does in its place. **Restored,** with a control that thaws. |
| `a_standby_that_slept_through_a_restore_…` | It had come to want only an alarm. **Restored:** the reserve must go too. |
| `they_would_without_lineages` | It plants its bug in another scenario. So no plant shows that `nor_for_one_whose_stamps_never_reached_them` can still fail. |
| `bulk_is_served_on_young_links`, and S76's seed | **Weaker.** Each passed, and now may or must fail. Both bugs are older than views. |
| P51, P52 and P53 by timing, and the seeds of P8 and S60 | They were expected to fail, so no guard is lost |
| `a_handover_costs_no_miss_…`, `a_machine_that_waits_for_the_vote_…`, a row of `a_machine_holds_on_only_while_…`, three added `take-over`s, `links_that_are_reopening_…`, and two tests of moves | **Weaker in service,** as strict in safety. None is among the four refusals that were agreed beforehand: see [what views refuse](service-under-views.md). |
| The search dates a crash when a site's active machine is killed | Right: the API allows a marked repeat within 0.6 s of any crash |
| `moving_a_master_whose_old_home_may_still_issue` | It needs a wider range of seeds, so the search is weak there |
| L66, L76 and L33's upgrade wait until the keys are wrapped | **A narrower case is left,** of about a second. The threat model states it. |
| `lost-with-both-disks` and `retry-after-restart` | Looser only past the fault budget, as the design is |
| `the_trail_names_the_key_whose_pads_…` | Weaker, as keepers are no longer told what a pad is for |
| `a_keeper_that_alters_…` | Stricter, although two of its four cases run without the checker |
| A lone source issues through 3 s of its destination's silence | It widens a stated limit to every node. The threat model now says so. |
| Two tests in `last_copies.rs` add a `take-over` | Their recorder is out of reach, which is one of the agreed refusals |
| The deleted models, plants and tests of holders | Their code has gone |
| The search follows a deed to its next recorder | **It excuses no real loss.** In seed 20010131 all four disks go back to 70.0 s together, and the six keys that it excuses were issued from 70.06 to 70.53 s. The excuse is still never given within the fault budget, or without two lost disks, and an erasure of the last copy still counts. Past the budget, a stale copy at a former recorder could hide a wrong erasure if that disk is lost too. |
| The search excuses a deed that went with a later recorder's disk ([T230](../bugs/T230.md)) | Read, and not run. It is never given within the fault budget. **Weaker past it:** it sets no limit on the time between the two lost disks, so it would excuse a recorder that was never sent the deed again. |
| The rest, S54's among them | As strict or stricter |

The checker of real runs gained no excuse for `catching_up`.
