# L78: after a restore of every node, a key that only a stray copy of a standby had was not found

**Known issue.** If every machine is restored but a stray copy of a standby, which is cut off meanwhile, a key that only it has stays lost after it is heard again. That is past the fault budget.

**Found by** the fault search, in seed 3299424886232. It has been shown only in virtual time.

**How it showed.** A standby's disk was full, so a second copy of it followed the active machine instead. A key was acknowledged. Then every machine but that copy, voters too, went back to a disk from before the key.
The two restored machines paired up and served, and the slave got 400.

**Cause.** The restored machine heard the offers of both processes, and dealt with whichever had spoken last. Two machines that reach each other need no vote, and the restored witnesses called neither disk old.

**Fix.** A process that could take a role, and has no session with its partner, tells it its position every 50 ms: also while it is new, unfit, or active with no follower. A new process listens for 150 ms before it makes or takes an offer.
A waiting machine that has heard of a later disk than its own offers only to that process, and ignores offers from earlier disks, until that one has been silent for 300 ms ([`latest.rs`](../../crates/site/core/src/machine/latest.rs)).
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

## What is open

The histories part once the copy is heard again, and `the_key_outlasts_a_second_in_which_that_copy_is_cut_off`, which is expected to fail, asks only then. **No proof covers that,** since the key could be taken from the copy and marked as a possible repeat.
It would help only a slave that has not asked yet, after every other machine was restored. It would take:

1. A stored range, for each stock at both ends, of the serials that a restored history skipped. Today any absent ID below a ledger's highest is finished, which is what keeps a read key from coming back.
2. A comparison that takes those for lacking, and closes the range as keys are entered.
3. A stopped copy that sends its ledger to its partner, which merges two lineages' owners, tokens, terms and wraps.

Letting the copy lead instead fails for the first reason: its peers have bound higher IDs by then.

## An attempt

[A patch](../unfinished/L78-listen-for-longer.patch) has two machines that restart together listen for 2 s before either leads. The test above then passes, but only because its cut lasts one second.
Every blackout of a site takes that much longer, and 1 of the 17 other scripted tests that were run failed for it. A wait with no limit would leave each blackout to an operator. So it was not kept. The merge of three steps above has not been built.

## Independent check

A model that did not write the proof found it sound **for today's IDs**, and agrees that it does not cover the remainder.
Step 3 assumes that an ID shows nothing of its issue, which holds since its tag key went with the restore. An ID with a tag under a lasting secret would reveal the second history, and could get `catching_up`.
No design can deliver the key during the cut.
