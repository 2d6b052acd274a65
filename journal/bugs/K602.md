# K602: a key that was read under a token is not finished, if its home learnt of that from another node

**Found by** a model testing the core.

**How it showed.** Bob reads a key under an `Idempotency-Key`. He then collects 170 newer keys of the pair in 84 s. The first key should have been erased after 60 s, but he can still fetch it, so it is still on disk. Nothing ends it before its lifetime, an hour by default. This touches every key that he read in the minute before the trigger. No key is used twice.

**Trigger.** Any of these:

- **No fault at all.** He reads the key while evacuated, and `evacuate --back` brings him home within the minute.
- His node loses its disk after the reading.
- The same, for a key within one node.

**Promise broken.** "It is finished once Bob has spent a minute collecting newer keys of the pair", and then leaves both nodes' files (`docs/api.md#lost-replies`).

**Cause.** In `crates/site/core/src/stock/ledger/`, only keys in `Ledger::read` are ever moved on from. A key enters that when this run sees the reading (`finishing.rs:141`), or loads it from its disk (`loading.rs:33`). `on_read_under` (`finishing.rs:159`) sets `Stage::Read` without entering it. That is the way for a visit (`../visits.rs`, `on_visited`), a listing (`reconcile.rs`, `on_listed`) and a deed (`deeds.rs`, `believe`). `restore` (`mod.rs`) leaves it out too. Once the slave is back, `strays.rs:71` no longer takes the key for a stray. After a lost disk the destination does not even learn whose the key is (`owners.rs:22`), so a later restart cannot mend that.

**The same mistake elsewhere** (read, not run). Only a key's source names strays. So a guest that was read under a token is never finished if its new home restarts while the source is lost or retired.

**Fix.** A destination enters a key in `read` whenever it stores it as read, however it learnt of that. It is told the owners of read keys too. A new home takes the visits that it has stored for strays, so it needs no source to name them.

**Test.** The three tests marked K602 in `crates/lab/sim/tests/scripted/delivery/visits.rs`, and `bugs/cases/k602_read_keys_are_never_finished.py`.

**Cost.** One look-up each time that a read key is stored.
