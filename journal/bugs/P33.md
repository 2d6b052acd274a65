# P33: `hand-over` gave up when a stall sent the role back

**Found by** a process test that failed once in about 30 runs of the suite. The command said that the standby was "not active after 10s".

**Cause.** The standby stalled for a third of a second as it took over, so its partner rightly took the role back. The command repeated its order only until the partner
had given way once, and then waited for what could no longer happen. `remove-standby` and `replace` hand over in the same way.

**Fix.** One loop repeats the order whenever the partner is active, until one machine serves and the other is in step. It has the 30 s that the three waits had in all.

**Cost.** A machine that stalls at every takeover is tried for those 30 s, and each try can delay calls.

**Test.** `a_hand_over_is_ordered_again_if_a_stall_undoes_it` in `crates/keybraid/tests/processes/standbys.rs`.
At first it passed if the command ended before the stall. It now steps the command, and stalls the standby until its partner has the role back.
