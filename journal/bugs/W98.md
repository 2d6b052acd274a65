# W98: a restart ends a token's last 3 s

**Found by** a model [testing](../reviews/retries-conversion-and-leases.md) the fix of [L83](L83.md), which promises those 3 s through restarts too.

**How it showed.** On real processes, with a lifetime of 8 s and six short rollbacks, 13 of 233 tokens had new keys 9.3 to 10.8 s after their first call. None should before 11 s. In virtual time a plain restart shows it.
With standbys, so had 10 of 226 in another run, soon after cuts. A change of role would explain those, but they were not traced.

**Cause.** A token whose keys have ended was kept only in memory, in `Retries::finished`.

**Harm.** No key is lost. The first keys were past their lifetime, and their slave could collect the new ones.

**Fix.** However a key ends, its deed is stored in its place until the token is freed. A run that finds one refuses that token for 3 s.

**Test.** `a_token_outlives_its_expired_keys_through_a_restart` in `crates/lab/sim/tests/scripted/delivery/retried.rs`.
