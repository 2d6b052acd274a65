# S750: a forked Python process's own client never connects, if its parent was waiting for DNS

**Found by** a model trying what others' public reports describe.

**What happens.** The child makes its own client, as the manual says. Its calls by any host name end in `NoAnswer`, long after DNS has stopped mattering, while the parent is served. By the code, that lasts for the child's life.

**Trigger.** A worker is forked while the parent has 64 or more calls dialling and the name server is slow.

**Promise.** CLI18: "a forked process needs its own", which implies that its own works. CLI16.

**Cause.** crates/site/etsi/src/client/dial.rs:19. `LOOK_UPS` is a static semaphore of 64, whose permits are held by threads that a fork does not copy.

**Elsewhere (read, not run).** `FOUND` (dial.rs:23) is a static mutex. A fork while it is held would block the child's only thread, so that even its deadline never comes.

**Runs.** 2 of 2, and once by hand. The control, with 5 calls, holds.

**Fix.** The semaphore and the mutex are gone. Look-ups are shared by host and process, through a table of the thread that makes the client.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/s750_forked_while_dns_is_slow.py`, which showed the bug before the fix.
