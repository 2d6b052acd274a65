# W52: a count that was seldom refreshed hid a cut link

**Found by** a model reading the fix of [W19](W19.md), of which it is another case.

**How it showed.** A device had a backlog, and refreshed its count every 10 s. A cut raised no alarm.

**Cause.** Key that was drawn while the count stood still was taken as made. When the count then fell, that was not taken back.

**Fix.** A count that moves settles what was made since it last moved. If that is nothing, draws are not trusted until it moves again, or they exceed it.

**What lost.** Trusting no draw under a count that stands still raises a false alarm for a full store. Carrying the excess as a debt does so in a rush, and after a store is emptied.

**Cost.** The alarm comes up to two refreshes later than with a true count, and clears up to one later.

**Test.** `a_count_that_is_seldom_refreshed_hides_no_cut_and_raises_no_alarm_in_a_rush` in `crates/lab/sim/tests/devices/habits.rs`.
