# S27: SIGTERM never stopped a node with a slow disk

**Found by** a model testing the core under faults.

**How it showed.** With syncs of 300 ms and steady load, a node still ran 30 s after SIGTERM. It refused every call meanwhile, and went on confirming keys that nobody could collect.

**Cause.** The engine waited for a turn with no commit outstanding. The turn that hears of one sync starts the next.

**Fix.** It stops when its grace is over. The last batch queues behind any that is outstanding.

**Test.** `bugs/cases/s27_sigterm_never_ends.py`
