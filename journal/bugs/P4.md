# P4: on a busy host, the largest calls can make critical ones miss

**Found by** a model testing the node under stress.

**How it showed.** 600 bulk calls for 128 keys of 8,192 bits were all let in, and a critical pair beside them was late.

**Cause.** The line counted calls, so seconds of work passed before any wait showed.

**Fix.** A large call waits in the line of [A13](A13.md) for its size, with a weight of 1, 4 or 16 by class, and is then shed by its own wait. A slave's goes ahead after 100 ms.

**A second cause.** A few critical rekeys were still late, and those of one burst all ended at one instant. A burst let in up to 14 MB, and every reply waits for a commit. The line is paced by the engine, and not by the disk.
So large bulk calls may now have only 2 MiB of key unanswered, and one master's half of that.

| Six bursts each, on a busy machine with links of 100 Mbit/s | Bursts with a critical miss | Slowest critical rekey |
|---|---|---|
| No bound | 4 | 256 ms |
| The bound | 0 | 91 ms |

The links must be that fast, since keys within one node now cost link key ([L33](L33.md)), and slower ones refuse the burst.

**Two more causes.** Large normal calls had no such bound, and a burst of them made 15 of 300 critical rekeys late. And two bulk masters whose slaves' node had just hung held all of the bound,
so that a third's large call was refused. Normal calls now have a bound of their own, and each destination has a seat of its own for one call.
At first a call gave up its room after 80 ms instead, which was 10 ms less than another would wait. On a stalling host that failed in CI.

**The last cause.** On a busy host even 2 MiB takes too long: with the node stopped for 19 ms in every 20, 2 to 4 of 60 critical rekeys missed within the first four bursts. [P410](P410.md)'s fix ended that, and has the cost. None missed in 18 bursts, where the build before missed 3 in its first.

**Test.** `large_bodies_and_large_answers_wait_for_small_ones` in `crates/site/https/tests/line.rs`, and `only_a_few_large_calls_are_unanswered_…` and `calls_that_wait_for_a_hung_node_…` in `crates/site/node/src/key_service/large.rs`.
The [script](../../bugs/cases/p4_large_calls.py) with a hung node fails without its fix. [A measurement](../measurements/bursts_of_large_calls.py) has the 18 bursts on a busy host, and allows the critical pair no miss unless the host took a core. The build before P410's fix missed in three of them. CI does not run it: its slowest rekey takes about 150 ms, so a host that is 30% slower would fail it.
