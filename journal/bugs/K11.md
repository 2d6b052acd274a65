# K11: a process that slept through its copy trusted its memory

**Found by** a model testing stale processes and old disks.

**How it showed.** A machine with no standby was paused while a copy of it spent reserves. Its neighbours were restored, and it woke. Pad was used twice.

**Cause.** Three things took memory for proof. A leader granted on the word of any witnesses, restored or not. A follower's `Unspent` thawed the leader's reserve. And a lone witness vouched from notes that its copy had moved on from.

**Fix.** A stamp counts only when a quorum has it first-hand, and a restarted witness is given it first-hand only after such a quorum has confirmed a later stamp. A node that loses that quorum discards the reserves that it leads.
A follower sends no `Unspent`. One witness alone keeps no reserves through a restart. An heir carries on as the same witness, so takeovers cost nothing, and it no longer accepts witnesses that are not first-hand.

The reserves are discarded and not frozen. With two or three nodes a plain restart has this effect, and an alarm each time would teach operators to thaw without thought.
No cheaper rule is sound there: a node whose only witness has restarted sees exactly what the sleeper sees.

A sleeper could still vouch for another node, together with a witness that had missed the same stamps, while the third was restored or silent. So each stamp is stored with the run of each witness that the next one will count on, and
only those runs vouch for that disk. Witnesses that answer after a new lineage has begun count only once they have noted it.

**What no rule can cover.** Say `west` restarts while its witness `W1` is cut off with a copy running in its place, and `W2` is cut off too. The key is frozen, an operator thaws it, and it is spent. Then `west` and its neighbour are restored,
the copy and `W3` are down, and `W1` and `W2` return. All that `west` sees then is what it sees after a plain restart with `W3` down, when the key must thaw. Earlier, all that it saw was what it sees after a blackout with `W2` down, when a thaw must work.
Waiting for every witness at either step stops one sleeper, but not one for each witness, since a restarted witness and a copy send the same bytes. So a thaw is also the operator's word that no earlier process is still running.

**Cost.** A node's reserves when most of its witnesses restart within a few round trips of each other. With one witness that is any restart of either node, and with two, a restart of the first. A node that restarts without a majority of first-hand witnesses now has frozen key even where its peer ran on. The node's own note grows by about 11 bytes for each witness.

**Test.** `scripted/sleepers.rs`, where the second case reused pad before its fix, and the search's seeds for witnesses, which catch the planted `TrustMemory`.
