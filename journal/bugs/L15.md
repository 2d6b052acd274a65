# L15: IDs can fall if both of a pair's nodes have a second copy, or after a false `take-over`

**Known issue.** IDs can fall if both of a pair's nodes have a second copy, and the originals reach only each other. So they can after a false `take-over`, if the machine that was left still has its recorder.

It is a limit, which the [threat model](../../docs/threat-model.md#delivery) states. Its proof has been [checked](../reviews/impossibility-proofs.md).

**Found by** a model testing the calls of applications.

**How it showed.** A machine was paused, and a copy of it issued a key. The original woke and, before it heard any peer, issued a lower ID. After a false `take-over` it could do so for ever to a pair of its own, and called the other's keys unknown.

**Cause.** A lone machine issued on its own word: for 3 s to another node, and always to a pair at its own.

**Fix.** A key leaves a lone machine only after a party that any rival must also reach has answered a question put after the call came.

- For a pair at two nodes that is the destination, where every key is bound. It gives the highest serial that it has bound from the node, in any grade. A source that hears of a rival's takes a new lease and renumbers what it had ready.
- For a pair at one node it is a quorum of witnesses, since a rival needs a lease. A key beyond this run's lease is called unknown only after the same question.
- A run whose witnesses may have lost a rival's lease moves up to the [clock's bound](W11.md).

**What failed.** Asking with a follower too. A rekey could then wait out the destination's takeover and the source's in turn, and seed 1825 of the fault search missed one by 4 ms. A follower's confirmation already rules out a rival, unless it is itself a copy.

**Lost keys.** A key that only the copy which stops had stored was always one between two applications of that node. Its [keepers](L33.md) now have it.

**Open.**

- Order can still break if the destination or the follower has a copy too.
  Two first machines that wake to find only each other see just what they would if their partners had never served. Only a quorum of witnesses could tell them, so a fix would refuse every pair of two lone nodes that lack one.

**Cost.** A round trip in each `enc_keys` at a lone machine. In `drill steady --head-start 8 --duration 15` on eight cores, with the dev profile, the medians of three runs went from 2.89 to 3.23 cores for the nodes, and from 1.74 to 1.87 ms of wait. No run missed a rekey.
A lone machine refuses at the first call after its destination falls silent, and refuses pairs of its own while it has no quorum of witnesses. With two sites, that is whenever the other is down.

**Tests.** `scripted/rivals.rs`, in which `ids_fall_only_if_…` shows the limit. None shows a follower's copy.

**Why it stays.** Two originals that reach only each other see just what a healthy pair sees in a plain split. So a fix must refuse both. [That was tried](#an-attempt): it stopped healthy pairs, and did not mend the false `take-over`. To mend that too, each call would wait for a quorum of witnesses.

## With recorders

A copy delivered a key without reaching its source, and the original then delivered it with no mark. Asking the source could not rule that out, since a restarted node need not have reached it.

A copy must now seal the [recorder](../decisions/recorders.md) first. The original marks every key that its recorder has not confirmed. The same confirmation takes the place of both questions above, and `Check` is left only for a leader that has lost it.
`and_although_a_copy_never_did` in `scripted/rivals.rs` shows the repeat.

## An attempt

[A patch](../unfinished/L15-refuse-in-a-minority.patch) has a node refuse every `enc_keys` while it has no second member. With it, `ids_fall_only_if_…` no longer shows the bug.
But after a plain split, a healthy pair then gets no key for as long as its master's node is parted from its recorder and most witnesses. Two of the 102 other scripted tests that were run failed, one for just that. So it was not kept.

Nor did it help a machine that still has its recorder, as in `ids_would_not_fall_after_a_false_take_over_that_no_recorder_heard`. That would take a quorum's answer in every call.
