# S79: a lossy standby took the node from a healthy machine

**Found by** a model that dropped 40% of the packets at a standby's interface. Once it had won the vote, the site missed 71% to 100% of its rekeys.

**Cause.** One lost heartbeat starts a claim. A machine that reaches less is to let its partner claim first, but it learns that the partner lives only over its own bad line.

**Fix.** The voters decide. A machine that misses its partner, and that every peer then answers, tells them so. For 110 ms they leave its partner's claim unheard. If both are well, the active one keeps the node.
Messages that the line had held up also passed for [a lack of CPU](S11.md), so the healthy machine waited ever longer for the other. They now count only if it has not been idle since they were due.
A voter also gives a connected active machine 20 ms to speak before it hears the other's claim. Without that, a claim that the line had held up still won: once in 43 onsets on real processes, and 21 times in 800 simulated ones.
Those 20 ms begin at the standby's first ping, and a dead machine says nothing, so it is replaced as fast as before. See [changes of role](../decisions/changes-of-role.md).

**Test.** `a_lossy_standby_never_takes_the_node` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
