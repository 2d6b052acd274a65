# S23: keys that expired together stalled a site

**Found by** two models, testing the core and the settings. Erasing 358,000 keys in one turn caused a takeover, which renewed them all.

**Cause.** A restart gives every key one age, and expiry had no bound for a turn.

**Fix.** A sweep looks at 4,096 keys and ends 256 at a time, 2 ms apart (`ledger/expiry.rs`).

**Cost.** A million keys take about 8 s to go.

**Test.** `a_backlog_that_expires_at_once_is_erased_in_small_steps` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.

The script that first showed it lowered `key_lifetime_s` to age its backlog, which since [L61](L61.md) shortens no key's life. With a lifetime of 45 s from the start,
and 90 s of watching, `9f647e8` kept 358,492 keys and had two more takeovers. `2171218` kept 17 and had none (one run each).
[The corrected script](../../bugs/cases/s23_expiry_causes_takeovers.py) has a lifetime of 40 s.
Since [K2441](K2441.md) a takeover gives keys one age only before `finalise`, so the script stages that.
