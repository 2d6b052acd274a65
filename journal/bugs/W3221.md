# W3221: a machine can answer a call after it has been taken over from, if the call came before

**No bug.** The promise that a paused or cut-off machine issues nothing after a takeover holds for calls that are made after it.

**Found by** a model studying round trips. It paused and cut off the active machine while a confirmation was on its way. That machine later sent an ID below its heir's.

**Why there is no fix.** Take any protocol, and the last step before a reply leaves.

1. In one run nothing fails, and the reply leaves.
2. In another the machine is paused just after that step, for long enough that its standby must take over and serve. Then it runs on.
3. It has received nothing between that step and sending, so it does the same in both runs. Looking at a clock would be one more step, with a pause after it. The network can also hold the reply back for as long.

So a reply can arrive after a takeover, unless no standby ever takes over from a silent machine.

Such a call overlaps the heir's calls, so each ID is still above all that the pair had when it called ([W2448](W2448.md)). The standby has confirmed that key, so its slave can collect it.
