# K11: a process that slept through its copy trusted its memory

**Found by** a model testing stale processes and old disks.

**How it showed.** A machine with no standby was paused while a copy of it spent reserves. Its neighbours were restored, and it woke. Pad was used twice.

**Cause.** Three things took memory for proof. A leader granted on the word of any witnesses, restored or not. A follower's `Unspent` thawed the leader's reserve. And a lone witness vouched from notes that its copy had moved on from.

**Fix.** A stamp counts only when a quorum has it first-hand, and a restarted witness is given it first-hand only after such a quorum has confirmed a later stamp. A node that loses that quorum discards the reserves that it leads.
A follower sends no `Unspent`. One witness alone keeps no reserves through a restart. An heir carries on as the same witness, so takeovers cost nothing, and it no longer accepts witnesses that are not first-hand.

The reserves are discarded and not frozen. With two or three nodes a plain restart has this effect, and an alarm each time would teach operators to thaw without thought.
No cheaper rule is sound there: a node whose only witness has restarted sees exactly what the sleeper sees.

Not covered: with three or more witnesses, a sleeper is still one of a majority that vouches for another node. That takes a second witness that missed the same stamps, and a third that is restored or silent.

**Cost.** A node's reserves when most of its witnesses restart within a few round trips of each other. With one witness that is any restart of either node, and with two, a restart of the first. A node that restarts without a majority of first-hand witnesses now has frozen key even where its peer ran on.

**Test.** `scripted/sleepers.rs`, and the search's seeds for witnesses, which catch the planted `TrustMemory`.
