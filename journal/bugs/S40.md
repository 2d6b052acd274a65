# S40: a hand-over failed after the two machines' dials had crossed

**Found by** a model reading a process test that failed on a busy machine.

**How it showed.** `admin hand-over` exited with 1 after 10 s. The node had no active machine for 0.4 s, raised a false `second-copy`, and came back on the same machine.

**Cause.** When both machines dial at once, the session can begin on one connection and later messages take the other. The machine that stepped down made its offer on the newer one. Its follower took that for a second copy, and went on following.

**Fix.** A machine that stops leading makes its first offer on its session's connection.

**Test.** `crates/site/core/src/machine/tests.rs`. The simulator has one connection between two processes, so the fault search cannot draw this.
