# A2449: a slave abroad can collect a key again after its master's revocation

**Found by** a model checking a record of clients' calls across two networks, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md).

**How it showed.** 60 keys were served abroad after their master had been revoked and the peer had acknowledged the voids. Each was a marked repeat of a key that the slave had been sent before.

**Cause.** The fix of [L971](L971.md) leaves a claimed row alone, so that a void which fails ends no retry. A revocation's voids looked like any other.

**Fix.** A Keybraid voids only keys that are revoked, or that no master has had. So to a peer with `machines` in `gateway.toml`, each void has the extension `keybraid_even_if_collected`. The receiver then drops claimed keys from every book. Such a row stays claimed and has no entry, which outranks a claim in any merge, so a former home cannot revive it.

No format has a new number. The receiver stores a further duty beside the plain one, and release 0.5.0 would log that as damaged and drop it. A holder of release 0.5.0 refuses the new merge, so the void goes on until it is upgraded. A gateway of 0.5.0 ignores the mark.

**Wrong guess.** The first fix stored no mark, since the sender repeats its void until the answer is final. In seed 70253 of the gateway's search, the sender lost two disks first.

**What rests on the peer.** Another vendor is sent no mark, since one refuses extensions that it does not know. What it does with a collected key is its own affair.

**Cost.** One more commit at each holder for a void that names collected keys.

**Test.** `a_revocation_ends_a_key_that_its_slave_abroad_has_been_sent`, in `crates/site/gateway/src/search/stories.rs`, and `bugs/cases/a2449_retry_abroad_outlives_a_revocation.py`. The search's slaves now ask again after the last fault, and `it_finds_a2449` shows that it catches this.
