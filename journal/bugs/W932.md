# W932: a key that has only lapsed frees its token at the recovery node

**Found by** a model testing the core.

**Promise broken.** A retry gets the same keys until they are finished (`docs/api.md#lost-replies`, `docs/recovery.md`). A rise holds for waiting keys too (`docs/configuration.md#nodetoml`).

**How it showed.** West issues a key under a token with a lifetime of 20 s, and raises that to an hour while south is down. West is then lost, and south comes back. An early retry at the recovery node gets the same key. After 11 minutes it gets a new one. West returns, and Bob can still collect the first. It showed in 4 runs of 4, once also for a key within the site whose keeper was south. The control, in which south hears of the rise, held. No machine is bad, and no key is lost.

**Cause.** South drops the key by its own clock, which by design finishes nothing (`crates/site/core/src/stock/ledger/dropped.rs`), and tells Bob to try again. But after 30 s `presence` calls the key `Lapsed`, and `offer` (`stock/fetching.rs`) reports that as `Gone`. So the recovery node ends the deed, and frees the token. This is what is left of [L780](L780.md).

**Fix.** A dropped key's fate is unknown until its source has spoken or is retired, so `Lapsed` is gone. The site's lifetime as a recorded fact was rejected: a rise can miss the recorder too.

**Test.** `an_estate_is_erased_once_its_keys_have_expired_and_their_site_is_retired` in `crates/lab/sim/tests/scripted/recovery/estates.rs`. It replaces a test that demanded a free token after 11 minutes, which was this bug.

**Cost.** While a site stays away and is not retired, a retry for one of its expired keys gets 503, and the recovery node keeps that deed, for up to 30 days. Other tokens are served.
