# P4: on a busy host, the largest calls can make critical ones miss

**Known issue.** On a busy host, a burst of the largest calls can make critical rekeys miss.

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

**Still open.** With those fixes, the burst's script failed in one of five runs of CI: 11 of 300 critical rekeys were late or `overloaded`. The host's other cores were all busy. It was not traced. Reading critical callers' requests first did not end it.

**Test.** `large_bodies_and_large_answers_wait_for_small_ones` in `crates/site/https/tests/line.rs`, and `only_a_few_large_calls_are_unanswered_…` and `calls_that_wait_for_a_hung_node_…` in `crates/site/node/src/key_service/large.rs`.
Of the [scripts](../../bugs/cases/p4_large_calls.py), the hung node's fails without the fix. The burst's did so only by timing, and not in the one run beside the fix.
`the_same_on_a_busy_host` must show what is still open. It stops the node for 19 ms in every 20, and tries up to 18 bursts. In three runs the first, the fourth and the first made 2 to 4 of 60 rekeys miss, and with no burst none did.
