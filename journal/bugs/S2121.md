# S2121: a program that ends during an overdue call to its HSM can crash

**Known issue.** It is fixed for nodes and commands. A program that uses our client libraries can still end with a signal.

**Found by** a model reviewing `end_token_calls`, the first fix of a crash that had shown once.

**How it showed.** With a signature overdue inside SoftHSM2, SIGTERM ended the node with a signal. Its data was already saved, but systemd counts that as a failure.

**Cause.** As was inferred: `exit` runs the module's destructors under a thread that is still in it. The first fix waited for up to a second, and only for calls that had not been given up on.

**Fix.** A process that has loaded a module ends by `_exit`, once its log is written. Nothing waits.

**Not covered.** A program that uses our client libraries has its own exit. They join each call's thread, unless it is overdue. A library cannot skip its program's exit handlers, so a fix would keep the module in a process of its own.

**Test.** `bugs/cases/s2121_exit_crashes_in_the_token.py`, whose second case is expected to fail.
