# K795: a restart puts off the end of keys that were read under a token

**Known issue.** A key that its slave has read under an `Idempotency-Key` is finished after a minute of newer keys. If he has moved since, or is behind a gateway, a restart or takeover of his node starts that minute again.

**Found by** a model reading the journal against the code, in `search --seed 8796190036082`.

**Cause.** In that seed a lossy line made the site hand over 20 s after the last fault, so the search's minute was too short. The key was not kept for ever. How long a slave has gone on reading was only in memory (`stock/ledger/read.rs`), since no clock is trusted across a restart.
A node that restarts more than once a minute kept such keys until they expired, or until the pair had `quota_keys` of them.

**Fix.** From `finalise` on, each pair stores how long its slave has read on since each range of IDs, after every 10 s of reading. A retry rewrites that record in the commit that its reply waits for, so no key is finished under a slave that still wants it.

**Cost.** One small write in 10 s for each pair whose slave uses tokens.

**What remains.** A moved slave's earlier keys are named to each run afresh (`stock/ledger/strays.rs`), and a gateway's minute is not stored.

**Tests.** In `crates/lab/sim/tests/scripted/endings.rs`. `the_runs_would_add_up_for_a_key_from_before_its_slave_moved` shows what remains.
