# S70: two copies of a machine both went on, under different lists of witnesses

**Found by** the fault search, in seed 4398936511306. It has been shown only in virtual time.

**How it showed.** A second copy held a node whose own machine had an empty disk. That machine stopped, as it should. The node was then given witnesses that shared none with the old list, and the machine was restarted.
Both processes ran for as long as the copy was left. The seed broke no other check.

**Cause.** A disk with no list takes the one in its settings, whose witnesses heard it first, and called the copy replaced. The copy still went by the old list, whose witnesses called the other replaced.
Each heeded only the list that it had in force, and the copy could not change lists, since the new one did not answer it.

**Fix.** A process also stops once half of the list that it is changing to has said, for 450 ms, that a copy of it holds the node ([`replaced.rs`](../../crates/site/core/src/machine/identity/replaced.rs)).

**Why it is safe.** The rule only stops a process, so it can issue nothing twice. A witness says that word only after another process of the same machine has answered a fresh challenge, so it stops no lone process.
Those who can say it are the operator's choice, and would have the same power once the change was over.

**Why it waits.** Two copies that are both in mid-change may each be favoured by one list, and would both stop at the first word. With the wait, the one that the list in force refuses has stopped by then, and the wanted witnesses take the other.

**What that left.** A copy whose settings never got the new list shared no witness with the emptied machine. Under views, such a disk also began a second history with no copy at all, and so never asked its recorder for its keys (seed 2199023257465).
This page had argued that no rule could cover it, which holds only while the settings forget the old list.

**The rule.** The settings keep every former list. A run that knows of no leader asks those too, and proposes a first view only once a quorum of each knows of none. A witness that is retired or gone counts as one that does not.

**Cost.** The copy that stops may have the better disk, which then counts as lost. During a change of list, a copy that only the wanted witnesses hear can stop the holder. An empty disk whose present list has never heard of it waits for the former ones.

**Tests.** `one_of_two_copies_stops_although_an_empty_disk_…`, `the_holder_outlasts_a_copy_that_only_the_wanted_…`, `one_stops_although_the_copy_is_never_given_that_list` and `an_empty_disk_under_a_wholly_new_list_…` in `crates/lab/sim/tests/scripted/copies.rs`.
