# K795: a restart puts off the end of keys that were read under a token

**Found by** a model reading the journal against the code, in `search --seed 8796190036082`.

**Cause.** In that seed a lossy line made the site hand over 20 s after the last fault, so the search's minute was too short. The key was not kept for ever. How long a slave has gone on reading was only in memory (`stock/ledger/read.rs`), since no clock is trusted across a restart.
A node that restarts more than once a minute kept such keys until they expired, or until the pair had `quota_keys` of them.

**Fix.** From `finalise` on, each pair stores how long its slave has read on since each range of IDs, after every 10 s of reading, sooner in a young run, and as a node with no standby stops. A retry rewrites that record in the commit that its reply waits for, so no key is finished under a slave that still wants it.

A moved slave's home stores the same for the keys that he read elsewhere, and each of their IDs (`stock/ledger/strays.rs`). When he moves, the home that he leaves [tells the next](../decisions/lost-replies.md#carrying-the-minute) how far he had got (`stock/ledger/partings.rs`). The minute starts again only if that word is in doubt. Another slave's move or return does not touch it. A gateway's minute is now counted and stored as a slave's is.

**Cost.** One small write in 10 s for each pair whose slave uses tokens, and one for each key that a slave had read when he moved. There are up to four more in a run's first 20 s. A crash loses up to 10 s of the minute, and a gateway's pause counts for only 10 s. It was not timed.

**Tests.** The last eight in `crates/lab/sim/tests/scripted/endings.rs`.
