# S1743: a restart stops every peer's keys while a gateway's neighbour is dead

**Known issue.** If a gateway has two neighbours and one is dead, a restart of the other or of the gateway stops every peer's keys. Start, replace or retire the dead one. A third neighbour avoids it.

**Found by** the author of the [register](../decisions/gateway-register.md), and measured by a model that wrote none of it. Exports go on. Keys crossed again within 1 s of the neighbour's return, or its retirement.

**Cause.** The restarted disk may be an old copy, and an ID may be only there and at the dead node.

**Fixes to try.**

- If the neighbour restarted, the gateway's whole copy would do. That is safe only once an ID's storing waits for the gateway's node to count, and not only for one of its machines.
- If the gateway restarted, the keepers that run cannot know. They would have to vote the dead one out first, as witnesses do.

**Test.** `bugs/cases/s1743_restart_beside_a_dead_neighbour.py`.
