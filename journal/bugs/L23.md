# L23: a stale disk outranked the current one by a clock

**Found by** a model testing the core, and by one testing stale processes.

**How it showed.** A machine with a fast clock wrote to a disk that then fell behind. When both machines restarted, that disk was taken for the later one, and overwrote acknowledged keys.
It needed no lost disk: a cut just after a handover, or `take-over`, was enough.

**Cause.** Disks were ranked by the wall clock of the incarnation that last wrote to them.

**Fix.** Incarnations are numbered, above all that the disk, the partner, the voters and the witnesses know. Voters forget in a restart, so witnesses store the number with their note. They answer only once the node runs,
so the number on the disk can rise later. A machine that is not alone first finishes a commit, since the higher number could be its successor's. One that is alone steps by 1,024, over any incarnations that its partner began and never acted in.

If every disk goes back, nothing knows of the abandoned history, and a backup from it outranked the present one. But leases of serial numbers rise even then ([W11](W11.md)). So the number also rises above one taken from the run's lease, once a quorum has given it.
Every later run takes a higher lease, so a fast clock gains a disk nothing.

Stored positions need no migration: their clock readings go on as numbers.

**What was rejected.** Keeping the clock as a lower bound lets a fast clock's first commit, which no witness has noted, outrank a later `take-over`. Ranking by the witnesses' stamp leaves ties for 4 s.

**What no rule can cover.** If every record of a history is lost, and the clock is now behind that history's, a start has the same inputs as one before it. A backup from it can then outrank the present disk, if both machines restart together.

**Cost.** A few bytes in each motion and note, and up to two more commits after each start of a node that has a standby.

**Test.** In `one_voice`: `a_machine_that_is_behind_does_not_outrank_its_partner_because_its_clock_is_ahead`, `a_disk_that_took_over_on_an_operators_word_outranks_the_one_that_it_left_behind` and `nor_does_one_that_the_whole_network_has_forgotten`.

The script that first showed it waits for a lone restarted machine to serve by itself, which [L9](L9.md)'s fix ended. [The corrected one](../../bugs/cases/l23_stale_disk_outranks_by_clock.py) uses a hand-over and `take-over`.
