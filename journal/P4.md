# P4: large bulk calls make critical ones miss

**Found by** a model testing the node under stress.

**How it showed.** 600 bulk calls for 128 keys of 8,192 bits were all let in, and a critical pair beside them was late.

**Cause.** The line counted calls, so seconds of work passed before any wait showed.

**Fix.** A large call waits in the line of [A13](A13.md) for its size, with a weight of 1, 4 or 16 by class, and is then shed by its own wait. A slave's goes ahead after 100 ms.

**Still open.** In one burst of three, 4 to 8 of 300 critical rekeys are late on a quiet machine. On a busy one, 3 to 97 were, in five bursts of six.
The late ones of a burst all end at one instant, so they wait for one thing, and not in turn. A burst lets in up to 113 of the 600 calls, which is 14 MB to commit, and every reply waits for a commit.
In a profile the disk's two threads took nearly as much of the node's one core as the engine did. The line is paced by the engine alone. That machine was too busy to prove this the cause.

**Fix to try.** Bound the bytes of bulk calls that are unanswered, to about 1 MB, so that no commit is large. It was not built.

**Test.** `large_bodies_and_large_answers_wait_for_small_ones` in `crates/site/https/tests/line.rs`, and `bugs/cases/p4_large_calls_ignore_priority.py` for the rest.
