# S76: after a lost disk, second copies of keys keep live calls from a thin link for over 30 s

**Known issue.** After a site on a thin link loses a disk, sending its keys again can leave normal pairs with `shortage` for over 30 s.

**Found by** a model running fresh seeds of the fault search, in seed 940000104. It is open, and has not been shown on real processes.

**How it showed.** A site with one link, of 3.2 kB a second, had two critical pairs within itself that took 20 kB a second. Faults left it without its standby's cover, so their keys went to a keeper, which drained the link. It then lost a disk.
Its two normal pairs got `shortage` for all but one call in the 30 s after the last fault. The network had recovered after 40 s. No key was lost.

**Cause.** The link's key went to giving the emptied disk its copies back.

| Seconds after the last fault | What the link carried |
|---|---|
| Until 14 | 41 kB of shares that were not known to be handed over, at any price |
| From 16 | Mostly keys that slaves had been sent, but were not known to have read: 26 kB by the limit |

The second kind goes as normal traffic, up to [16 kB for each stock](../decisions/lost-replies.md). That bound takes no account of the link's rate, and three stocks shared this link. Those shipments are small, and were admitted while the pairs' calls were refused.

**What was tried.** With a bound of 1 kB the seed recovers after 23 s, which confirms the cause. It was not kept: a key whose reply was lost would have one copy for longer, and could go with a second disk. That is worse than a refusal.
The search's limit was left as it is.

**Test.** `a_site_on_a_thin_link_…` in `scripted/restoring.rs` stages it, and is expected to fail. The seed passed for a time with nothing mended, and is expected to fail in `search.rs`.

Seed 1391 showed the same while keys were being made hybrid, with 1,171 keys to send again. A later change of timing hid it, and mended nothing.
