# W1353: a disk that may be old forgets the token of a key that has just been finished

**Found by** the fault search. It has been shown only in virtual time.

**Promise broken.** For `enc_keys`, a retry gets the same keys until 3 s after they are finished. No key is lost or used twice: in each seed, the slave had collected the first keys.

| Seed | Fault at the master's node | The retry gets new keys after |
|---|---|---|
| 5497758146276 | A second copy, while the original is cut off | 0.47 s |
| 5497758146214 | The same, just after the slave is revoked | 0.94 s |
| 4398246516310 | A disk that is 1.5 s old, with old settings and after a step of its clock | 0.99 s |

**Cause.** When a source that may be behind finds that its destination has finished a key, `finish_outdated` in [`retries.rs`](../../crates/site/core/src/stock/ledger/retries.rs) forgets the key and its token together. Each trace shows the ended deed written and erased in one commit, and then erased at the recorder.
That is meant to keep a key that may have expired from a retry, and [L79](L79.md) accepted its cost. But `docs/api.md` makes no such exception, and the search no longer excuses a retry after a restart.
It needs no bad machine. Every disk may be old until its witnesses have spoken, so a plain restart shows it if they pause for 0.5 s.

**Fix.** The key's bytes are dropped, but its token is kept for 3 s, as for an expired key.

**Cost.** That retry gets `catching_up` for about 3 s, and then new keys. There is no further sync or message.

**Test.** `a_token_outlives_a_key_that_was_collected_during_a_restart`, in `scripted/keepers/given_up.rs`.
