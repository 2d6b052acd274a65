# C13, a part of W11: both of a node's machines won the vote

**Found by** a model testing stale processes and old disks, in virtual time. The threat model listed it as a limit.

**How it showed.** Both machines served alone, if two copies of one voter each granted one, or if old disks brought back a list of voters that was open.

**Cause.** A grant counted whichever process of the voter gave it, and a machine that had just started could claim on any list that its disk named.

**Fix.** A process that has not been in step gets only grants that it holds already (L9), which mends the lists.

For copies, both machines count on one process of each voter. The active machine names them to its follower. It stops counting on one before it names another, and counts on the new one only once the follower has confirmed.
A claim names that process, and any other refuses it.

**What was rejected.** Having a voter ask its own witnesses first adds a round trip to each takeover, and makes votes wait for one another. Closing a voter whenever its process changes misses a machine that has just started, and knows of no change.

**Cost.** After a voter restarts, cover returns one round trip between the machines later.

**Test.** In `one_voice`: `two_copies_of_one_voter_are_not_two_votes`, and the two `one_machine_wins_at_most_*`.
