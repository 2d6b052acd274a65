# K1481: keys that Apache HttpClient collects are never finished

**Found by** a model trying stock clients.

**How it showed.** With a client certificate, versions 4.5 and 5.2 pool each connection, never reuse it, and close it some calls later. Their keys waited out their lifetime, and counted against the master. With `quota_keys = 30` she got `quota` after 300 keys, all collected.

**Cause.** A late close told the node nothing, since a timeout looks the same.

**Fix.** The slave's node reports a late close to the master's. At the master's limit the oldest such keys are finished to make room, and each pair keeps its last 256 (`stock/ledger/pairs.rs`).

**What it does not change.** Below that limit such a key still waits for its lifetime, and its slave can fetch it again, marked. [Finishing it sooner](../decisions/lost-replies.md#a-close-is-no-evidence) would cost a slave that had timed out its key.

**Test.** `a_slave_that_always_closes_late_…`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
