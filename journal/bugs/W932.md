# W932: a key that has only lapsed frees its token at the recovery node

**Known issue.** If a slave's node misses a rise of `key_lifetime_s`, and the master's site is then lost, a retry at the recovery node gets a second key ten minutes after the old lifetime, while the first is still valid.

**Found by** a model testing the core.

**Promise broken.** A retry gets the same keys until they are finished (`docs/api.md#lost-replies`, `docs/recovery.md`). A rise holds for waiting keys too (`docs/configuration.md#nodetoml`).

**How it showed.** West issues a key under a token with a lifetime of 20 s, and raises that to an hour while south is down. West is then lost, and south comes back. An early retry at the recovery node gets the same key. After 11 minutes it gets a new one. West returns, and Bob can still collect the first. It showed in 4 runs of 4, once also for a key within the site whose keeper was south. The control, in which south hears of the rise, held. No machine is bad, and no key is lost.

**Cause.** South drops the key by its own clock, which by design finishes nothing (`crates/site/core/src/stock/ledger/dropped.rs`), and tells Bob to try again. But after 30 s `presence` calls the key `Lapsed`, and `offer` (`stock/fetching.rs`) reports that as `Gone`. So the recovery node ends the deed, and frees the token. This is what is left of [L780](L780.md).

**Fix to try.** Tell the recorder the site's lifetime as a fact, and let a recovery node end a lapsed key's deed only once that too is over.

**The script** takes 11 minutes, nearly all idle. Replace it with a test in virtual time.
