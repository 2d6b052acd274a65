# S70: two copies of a machine both went on, under different lists of witnesses

**Known issue.** Two copies of a machine both go on if one starts empty under a wholly new list of witnesses that the other is never given.

**Found by** the fault search, in seed 4398936511306. It has been shown only in virtual time.

**How it showed.** A second copy held a node whose own machine had an empty disk. That machine stopped, as it should. The node was then given witnesses that shared none with the old list, and the machine was restarted.
Both processes ran for as long as the copy was left. The seed broke no other check.

**Cause.** A disk with no list takes the one in its settings, whose witnesses heard it first, and called the copy replaced. The copy still went by the old list, whose witnesses called the other replaced.
Each heeded only the list that it had in force, and the copy could not change lists, since the new one did not answer it.

**Fix.** A process also stops once half of the list that it is changing to has said, for 450 ms, that a copy of it holds the node ([`replaced.rs`](../../crates/site/core/src/machine/replaced.rs)).

**Why it is safe.** The rule only stops a process, so it can issue nothing twice. A witness says that word only after another process of the same machine has answered a fresh challenge, so it stops no lone process.
Those who can say it are the operator's choice, and would have the same power once the change was over.

**Why it waits.** Two copies that are both in mid-change may each be favoured by one list, and would both stop at the first word. With the wait, the one that the list in force refuses has stopped by then, and the wanted witnesses take the other.

**Open.** No rule can cover this. A copy whose settings never get the new list shares no witness with the emptied machine. Each has the inputs of a lone process that some other nodes lie to, and those may not stop a node.
Both then go on until an operator stops one. No key is used twice meanwhile, since none depends on which copy stops. But each has its own lease, so a pair within the node that called both could see its IDs go back.

**Cost.** The copy that stops may have the better disk, which then counts as lost. During a change of list, a copy that only the wanted witnesses hear can stop the holder.

**Tests.** `one_of_two_copies_stops_although_an_empty_disk_…` and `the_holder_outlasts_a_copy_that_only_the_wanted_…` in `crates/lab/sim/tests/scripted/copies.rs`, and the seed in `crates/lab/sim/tests/search.rs`. The open case is `one_stops_although_the_copy_is_never_given_that_list` in `copies.rs`, which is expected to fail.
It shows that both go on, but no ID that goes back, since there the emptied machine refuses such a pair as `shortage`.
