# S76: after a lost disk, keys that are sent again can fill a thin link

**Known issue.** After a site on a thin link loses a disk, sending its keys again can leave other pairs with `shortage` for 30 s or more.

**Found by** a model running fresh seeds of the fault search, in seed 940000104. It has not been shown on real processes.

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

**Fix.** Those keys go as normal traffic for the first 15 s only, newest first, and as bulk after that. Bulk copies leave the headroom of any shipment ahead of need, so a large request still finds key.
Keys that go again also take larger parts, which spend less on check values. Letting them claim their true rate did not help, since they still kept the link too low for a request of 1.5 kB.

**Cost.** Where a link needs over 15 s for them, the oldest of those keys have one copy until bulk can go. A slave that asks for one still gets it at any price.

**Still open.** The seed now recovers after 18 s, and must pass. But keys that no slave has been sent still go at any price, for as long as they take, since a second lost disk would lose them. And stocks can have their 15 s one after another, as in seed 97003766.

**Tests.** `a_site_on_a_thin_link_…` in `scripted/restoring.rs` shows the fix, and `a_thin_link_would_serve_live_calls_…` is expected to fail.
