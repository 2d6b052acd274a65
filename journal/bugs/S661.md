# S661: pads that nobody can collect fill the quota, and stop a pair for `key_lifetime_s`

**Closed.** A void has the gateway's node erase each pad that no slave has asked for. A large call's rows are stored as their pads come, so its retry goes on from there. Pads whose rows could not be stored leave the quota. Whatever else fills it is [S627](S627.md).

**Found by** a model testing gateways.

**How it showed.** The gateway answers every key of a pair with 503, "too many of this application's keys are waiting to be collected", although none is waiting. The quota is counted from the last key collected, and there is nothing left to collect. So it lasts until the pads expire, an hour by default, or a node restarts. In one run by hand, with a lifetime of 60 s, it lasted 61 s. Behind a Keybraid peer the master sees `peer_unreachable`.

**Trigger.**
1. `after_voids`: no fault. The peer sends `quota_keys` keys and voids them, and each is `voided`. A peer that fills a pool ahead and then flushes it does this.
2. `after_refused_calls`: no fault. A capped peer sends a call of 129 keys every 3 s, within its cap. The first 128 get pads, which puts it over a second ahead, so the last is refused and the call gets 503. **Such a call never succeeds**, each try burns 128 pads of link key, and those fill the quota.
3. `after_a_cut_between_two_networks`: two Keybraid networks with **default limits**. The way back for acknowledgements is cut for a minute while a master asks for batches. The master gets none of those keys, our gateway voids them, and the pair stays dead after the cut has healed.
4. `after_a_large_call_on_thin_links`: **default limits and no fault.** On links of 30 kbit/s, the peer sends one call of 1,024 keys, and repeats it every second after 503, as the standard says. Each try takes as many pads as there is key for, meets a shortage, and drops them. So it drains the links and never succeeds, although the same keys in eight calls cross in seconds. In under a minute it has burnt 10,000 pads, and the quota is full.

**Promise.** The brief: requests are served whenever supply exceeds demand, and keys must keep flowing. docs/api.md: `quota` means too many uncollected keys. Service returns within 30 s of the last fault. docs/gateways.md allows 1,024 IDs in a call.

**Cause,** at `39c58c8e`. A void only changes the book (crates/site/gateway/src/holders.rs:131-141, book.rs:219-235). The pad stays in the core as an issued key: `stand_in` marks its receipt read at once (crates/site/node/src/key_service/stand_in.rs:107), and `Host` has no way to give one back. `hide` (import.rs:103-108) takes pads 128 at a time and one size at a time, and on a refusal drops those that it has, unrecorded.

**The same mistake elsewhere.** Read, not run: a call with keys of two sizes; outward, calls with a token that cannot reach the gateway's `api_listen`, whose keys stay issued (crossing.rs:80); a failure of `record` or `Put` after `hide`; keys that a peer relays after more than 2 s, which no master gets and nobody voids. A voided key's pad also stays on both disks for its lifetime.

**Wrong guess.** Reporting the pad's reply as unsent looked enough, but that ends only a key of the present run, so not after a hand-over. The core got `Input::GiveUp` instead.

**Cost.** A call of over 128 keys, or of several sizes, waits for two commits for each part.

**Tests.** `voided_keys_leave_the_quota_at_once` and `a_call_that_is_refused_half_way_goes_on_from_there`, in `crates/keybraid/tests/processes/gateway/ending.rs`, and all four cases in `bugs/cases/s661_voided_keys_fill_the_quota.py`.
