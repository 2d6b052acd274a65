# P17: `demo` fails on two cores

**Found by** a model following the README.

**How it showed.** Two runs of three missed rekeys on two quiet cores.

**Cause.** 60 nodes and 3,000 rekeys a second need about two cores with nothing to spare.

**Fix.** With fewer than eight cores the same network and faults run at a lower load, which on two is a fiftieth, and the demo says so at its start and in its verdict. Its judge is unchanged.

**What failed.** The first loads were a tenth on two cores, and all on six. Later fixes took more CPU. On a virtual machine whose host was busy, each then missed rekeys in four runs of six: 1 to 158 on two cores, and 663 to 73,631 on six.
On two cores the misses come as the busiest site's standby takes over. That keeps both cores busy for a quarter of a second, spread over all 60 nodes, and no function stands out in a profile.

These are six drills each with that takeover, at `a69a593` on a quiet host. None missed.

| Load on two cores | Nodes' cores | Longest wait in ms |
|---|---|---|
| A tenth | 0.70 | 68 to 118 |
| A twentieth | 0.53 | 54 to 136 |
| A fiftieth | 0.41 | 36 to 90 |
| A hundredth | 0.38 | 20 to 69 |

**Test.** `two_cores_get_a_fiftieth_of_the_load_and_eight_get_all` in `crates/keybraid/src/commands/demo.rs` checks only the choice of load. Run `taskset -c 0,1 keybraid demo` for the rest.
