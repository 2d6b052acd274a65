# P2440: behind a proxy that resets its connections, a master gets about 27 keys a second

**Known issue.** The examples' stunnel and HAProxy do that. Each key then stays stored for its lifetime.

**Found by** a model listing what release 0.5.0 left open, in the limits of `docs/api.md`.

**Cause.** A reset shows nothing about the reply, so each key counts towards the master's limit until it expires.

**What a fix needs.** A slave that says which replies it has read, which is a new interface: see [L1200](L1200.md).

**Test.** `a_master_would_not_be_refused_for_a_slave_whose_proxy_hides_each_reading`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
