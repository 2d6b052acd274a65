# L78: after a restore of every node, a key that only a stray copy of a standby had was not found

**Found by** the fault search, in seed 3299424886232.

**How it showed.** A standby's disk was full, so a second copy of it followed the active machine instead. A key was acknowledged. Then every machine but that copy, voters too, went back to a disk from before the key.
The two restored machines paired up and served, and the slave got 400.

**Cause.** The restored machine heard the offers of both processes, and dealt with whichever had spoken last. Two machines that reach each other need no vote, and the restored witnesses called neither disk old.

**Fix.** A process that could take a role, and has no session with its partner, tells it its position every 50 ms: also while it is new, unfit, or active with no follower. A new process listens for 150 ms before it makes or takes an offer.
A waiting machine that has heard of a later disk than its own offers only to that process, and ignores offers from earlier disks, until that one has been silent for 300 ms ([`latest.rs`](../../crates/site/core/src/machine/identity/latest.rs)).
The other process of that machine is then stopped, as any second copy is.

**Why it is safe.** The new message gives no role, confirms nothing and moves no disk. It only chooses the connection for an offer, which could be either before, and drops offers, as a network may.
So the fence and the vote meet no order of events that they could not meet before. With one process at each machine nothing is dropped, except for up to 300 ms after a partner that was ahead has come back with an older disk.

**What lost.** Voters could pass the copy's position on, but one voter's false word must not stop a node, and the partner hears it first-hand anyway. Stopping the copy sooner would only have had the search count the key as lost with a disk.

**Cost.** A machine whose partner is down dials it 20 times a second, where a lone one did so twice. While a copy with the latest disk speaks but cannot take a role, its site waits for it, and raises `no-active`.

**Tests.** `a_restored_machine_pairs_with_the_copy_of_its_partner_that_has_the_latest_disk` and `it_does_not_wait_for_such_a_copy_once_that_has_gone` in `crates/lab/sim/tests/scripted/copies.rs`, and the seed in `crates/lab/sim/tests/search.rs`.

## What is proved

Take two histories. In the first, every machine loses power on Monday. In the second they run until Tuesday, and all but a stray copy are restored to Monday. The outages are as long, and that copy is cut off.

1. Each machine that can be reached has the same disk, clock and messages in both. Views change nothing, since the witnesses' notes are on those disks.
2. The first network must come back by itself. So the second does.
3. A slave in the first that names an ID which nobody issued must get 400. Tuesday's ID is such an ID there, so it gets 400 in the second too.

`a_slave_that_asks_while_that_copy_is_cut_off_…` in `copies.rs` is the second history.

So no protocol keeps such a key for a slave that asks during the cut, and the cut can last as long as any wait.

## Once the copy is heard again

The histories part then, so the proof does not cover a slave that asks later. It got 400 too: the restored machines stopped the copy, and any absent ID below a ledger's highest counts as finished.

**Fix.** A key is taken from a stopped copy if neither of its ends has ever had it.

1. A run's first bind in a stock jumps over some serials. Each end stores that range beside its watermark ([`skipped.rs`](../../crates/site/core/src/stock/ledger/skipped.rs)). Everything above the highest ID counts too.
2. A stopped copy tells its partner four times a second between which serials its keys lie. The active machine names the skipped ones, and the copy sends up to 512 such keys of each stock ([`leftovers.rs`](../../crates/site/core/src/machine/leftovers.rs)).
3. The node names them to the other end, which stores the IDs that it has skipped too. The node then stores those keys, and ships them as any that a peer has lost ([`leftovers.rs`](../../crates/site/core/src/stock/leftovers.rs)).

A key within one node has no other end. It is taken unless a keeper has finished one of its pads.

**Why it is safe.** The copy ends no key, and still takes no role. A key's bytes leave its range in the commit that enters them, so it comes once, and a key that either end has had never does.
It may have been read in the lost history, so it is marked as a possible repeat. Its tag still names its pair and their revocation counts. It leaves the site only under pad. The one timer only repeats the offer.
Its master's token stays behind, since a retry may have had other keys by then.

**What lost.**

- Two machines that restart together could listen for 2 s before either leads. That passed the test only because its cut lasted one second, slowed every blackout, and broke 1 of 17 other tests.
- Asking the copy for the one ID that a slave names. The slave's node may be the other end, which knows of no copy. Without the ranges, any stale copy would also bring back finished keys.
- Merging the copy's whole ledger. Owners, tokens and wraps are not needed: a key that a peer sends again has none either.
- Ranges at the copy's end alone. A run that binds in a session which is already dead could record serials that its peer has finished.

**Cost.** One more write of the watermark for each run and stock, and its ranges in it. Nothing is offered before `finalise`.
A destination's copy cannot tell which keys were issued, so all that it had in the range are shipped, and stay until they expire.

**The narrower cases** that this left are ended too, each with a test in `leftovers.rs` or `many_leftovers.rs`.

| Case | Now |
|---|---|
| The copy takes its original's place before it is stopped | [L1700](L1700.md) |
| The slave asks before its key's batch has been named | Each batch says where the copy's keys end. Both ends answer `catching_up` for a skipped serial below that, until the copy has been silent for 10 s. |
| More than 16 runs have bound keys since | A range stays until its keys would have expired by the clock, up to 1,024 ranges. The latest 16 stay whatever the clock says. |
| One end has missed the first bind, or has lost its disk since | The end that is ahead sends its ranges before its newer keys |
| The other end is retired | The key is taken on this end's word, marked, as one from an old disk is |

Two things stay as they were. A key gets a whole new lifetime, as at any restart, since no clock is trusted to end a key.
An imported key also needs its row, which is sent only to the machines that the map lists, at the gateway and the slave's node. Any one of their disks will do. If all were restored, its bytes are nowhere, as for any key whose two nodes have lost their disks ([L2271](L2271.md)).
`a_peers_key_outlives_a_restore_if_any_disk_that_was_sent_its_row_does`, in `crates/site/gateway/src/search/repeats.rs`, shows both.

**Tests.** `the_key_outlasts_a_second_in_which_that_copy_is_cut_off`, for cuts of up to 10 minutes, and `crates/lab/sim/tests/scripted/copies/leftovers.rs`. `bugs/cases/l78_keys_of_a_stopped_copy.py` runs on real processes.

| 300 seeds from | Failed before | Failed after | Keys before | Keys after |
|---|---|---|---|---|
| 2199023255552 | 0 | 0 | 438,902 | 438,902 |
| 3298534883328 | 0 | 0 | 537,675 | 537,821 |

Those seeds hardly ever leave a stopped copy with such a key, so they show only that nothing else has changed.

## Independent check

A model that did not write the proof found it sound **for today's IDs**, and agrees that it does not cover a slave that asks later.
Step 3 assumes that an ID shows nothing of its issue, which holds since its tag key went with the restore. An ID with a tag under a lasting secret would reveal the second history, and could get `catching_up`.
No design can deliver the key during the cut.

## Independent test

A model that did not write the fix tried to break it. No key came back that a surviving disk knew to be finished, none went to a revoked or another pair or unmarked, and no healthy node stopped.

| In virtual time, in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs` | Result |
|---|---|
| A stopped copy at each end | Lost the key: [L1701](L1701.md), fixed |
| 576 revoked keys before another pair's | Lost that key: [L1702](L1702.md), fixed |
| 2,560 keys of 40 pairs, with the copy at either end | All came back, and another pair's rekeys stayed on time |
| Keys within the node and to four peers, interleaved | Each came back once |
| A revocation during the cut | Neither the pair nor its name's next holder got the key |
| A slave that moved during the cut | It got the key at its new node |
| A copy that holds a finished key, and one end alone restored or emptied | The key stayed finished |
| A cut that outlasts the key's lifetime | **The key comes back**, for a whole new lifetime, as after a restart. It then expires and stays away. |

| On real processes, before those two fixes | Result |
|---|---|
| Both directions and within a site, with a standby, tokens, recovery sites and a revocation | Each key came back once and marked, and the revoked one did not |
| The same pairs and a revocation under approvals, once | They came back marked, and the revoked one did not |
| From 0.4.0 to this release, back and forth again, once | No key was lost or came twice, and IDs rose |
| The restore before `finalise`, once | 400, and still after it: [L1703](L1703.md), fixed since |
| A gateway, restored with the rest, once | Keys that had been read stayed finished. An imported key that was waiting got 400, presumably since the gateway's book had gone back. |

**Not tried.** Two copies of one node, a move of the master, a copy from an old backup, retries under a lost token, and clocks that have gone back.
The cost was not timed. By reading, a healthy node adds one small write for each run and stock to a commit that it makes anyway, and compares each bound key with one range.
