# W663: `relayed` for a key whose pad a revocation has erased

**Closed.** A row has its pair's counts of revocations, and one from earlier counts gets `failed`, [also if it was claimed](W970.md). For a row with no counts, or another book's under another pad, the core is asked whether the pad lives.
The revocation also [voids the keys backwards](A662.md), so the master's retry gets 503. What can still happen while that void is on its way is [W677](W677.md).

**Found by** a model testing gateways.

**How it showed.** The master's `enc_keys` gets 200, and its slave gets a final 400 for that key. The key was first given to the master *after* the slave was enrolled again.

**Trigger.** Two Keybraid networks. A call with an `Idempotency-Key` is refused with 503 after the far gateway has stored the key (in the script, a second of slow disks there). The far operator revokes the slave and enrols it again, as the manual says for a leaked private key. The master retries. Any peer that sends a key again, as the standard tells it to after a 503 or a timeout, meets the same.

**Promise.** The brief: both ends get the key, or neither. CHANGELOG.md: a retry gets no key that its slave is then refused. docs/gateways.md counts "a false `relayed`" as a way to break that, and here Keybraid says it.

**Cause,** at `39c58c8e`. A row is kept by the two names and the ID (crates/site/gateway/src/book.rs:30), with no count of revocations. `take_in` (import.rs:70-72) finds the old row and takes no new pad, and `relay` (import.rs:119-135) calls any row alive that has an entry and has not passed `expires_unix_s`. It never asks whether the pad exists.

**The same mistake elsewhere.** Read, not run: the foreign master is revoked and enrolled again; a gateway whose row has been swept takes a repeat under a new pad, while a home that was down for a time keeps its first row, whose pad has expired (`Put`: the first entry stands).

**Tests.** `a_key_from_before_a_revocation_is_not_called_relayed`, in `crates/keybraid/tests/processes/gateway/repeats.rs`.
