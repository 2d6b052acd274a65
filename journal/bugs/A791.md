# A791: a CA that is constrained only by IP address or directory name can certify any application

**Open, with no test in CI yet.** A CA that is constrained only by IP address or directory name can certify any application. Read, not run.

**Found by** a model reading the journal against the code.

**Where.** `constraints.rs:61`, at `39c58c8e`.
