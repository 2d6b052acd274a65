# P17: `demo` fails on two cores

**Found by** a model following the README.

**How it showed.** Two runs of three missed rekeys on two quiet cores.

**Cause.** 60 nodes and 3,000 rekeys a second need about two cores with nothing to spare.

**Fix.** With fewer than six cores the same network and faults run at a lower load, which on two is a tenth since [L31](L31.md) put a sync in each reply, and the demo says so at its start and in its verdict. Its judge is unchanged.

**Test.** `two_cores_get_a_tenth_of_the_load_and_six_get_all` in `crates/keybraid/src/commands/demo.rs` checks only the choice of load. Run `taskset -c 0,1 keybraid demo` for the rest.
