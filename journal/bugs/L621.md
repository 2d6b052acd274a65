# L621: across a gateway, a master gets a dead key after its slave has been enrolled again

The same bug as [W663](W663.md), whose page says where it stands.

**Found by** a model checking a record of clients' calls.

**What happens.** Both networks run Keybraid. `revoke zoe` and `enrol zoe` have exited with 0. Alice, in the other network, then gets a key for the first time, with 200. The new Zoe gets a final 400 for it.
Within one network such a call gets new keys, since a token and a ready key are tied to the revocation counts.

**Trigger.** One `enc_keys` was refused as `peer_unreachable` before the revocation, which syncs of over 10 ms cause often (P530), and its key crossed afterwards. Then either:

- The master retries with its token, for up to the key's lifetime.
- The master makes a plain call while the peer is slow, within 5 minutes, and is given the ready key.

The manual's answer to a leaked private key is just this revocation and enrolment. Nothing fails.

**Promises broken.** B1, KEY1, GW1 and RTY8. The manual lets a *peer* break these by a false `relayed`, but here Keybraid is that peer.

**Cause.**

- Retry: a row of `crossings.db` has no revocation counts (`crates/site/gateway/src/book.rs:26-30`). `take_in` (`import.rs:72`) takes the key for a repeat, and `relay` (`import.rs:122`) looks only at its time. So it answers `relayed`, although the revocation has erased the pad that hides it.
- Plain call: a ready key's `kind` has only our own network's terms (`ready.rs:107,136`). The slave's gateway never voids backwards, although the master's side would obey that (`serve.rs:200`, `Task::ClearShelf`). The only void that is ever sent is for a failed export (`export.rs:143`).

**The same mistake elsewhere.** By the code: revoking and enrolling the *foreign master's* name in the slave's network does the same. So does a peer whose `key_lifetime_s` is under a twelfth of ours, for ready keys. A622 is the missing void in the other direction.

**Fix to try.** Store the pair's counts in each row, and take a repeat under other counts as new (a new pad) only if no book has `Claimed` it; otherwise answer `failed`. A `failed` must then free the master's token, or its retry is refused for good.
When either name of an inward pair is revoked, send the peer a void of all, and repeat it until it is acknowledged. Until then, answer that pair's new keys with 503. That still leaves ready keys while the void is on its way, so give one out only if the peer has acknowledged some key of the pair since the call came, or drop ready keys.

**Runs.** `by_a_retry` and `by_a_plain_call` each showed it in 3 runs of 3. Both controls, with no revocation, held.
The recorder then met the plain case by itself, on far lines, with a call 2.5 s after the enrolment.
