# S2425: with a million waiting keys, a restart takes about 5 s and a hand-over 300 ms

**Known issue.** The promises are 2 s and 200 ms. A takeover after a kill keeps its promise.

**Found by** a model [measuring takeovers with a backlog](../decisions/takeover-with-a-backlog.md).

**Cause.** A restart reads and loads every record before it serves, at about 3 µs a key. Every waiting key is then unpacked at once, so memory peaks too: one run with 410,000 went from 266 MB to 435. The late hand-over came 4 s after a burst of 35,000 keys a second, and was not traced. Cover came back only after 48 s, which is [S3003](S3003.md).

**A fix to try.** Load pages on demand, and store the index of tokens.

**Test.** `a_restart_would_take_no_longer_for_a_backlog`, in `crates/lab/sim/tests/scripted/large_backlogs.rs`. It compares the processor time for 5,120 keys and for 51,200, which were 5 ms and 66 ms. None shows the hand-over.
