# S76: after a lost disk, keys that are sent again can fill a thin link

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

**The rest.** Keys that no slave had been sent still went at any price, for as long as they took. They now take half of the rate of a path's thinnest link once the path holds under 10 s of key, after a first 5 s of it. Beyond that they take what leaves 5 s for any call. So an idle link still gives them all its inflow. A key that a slave asks for goes first, at any price.

That costs time with one copy: up to twice as long, on a thin link that other pairs keep busy. Each stock paces itself, so several can still fill a link, which is [S3642](S3642.md).

**Tests.** `a_site_on_a_thin_link_…` and `a_thin_link_serves_live_calls_while_it_carries_second_copies`, in `scripted/restoring.rs`. The second got `shortage` until this fix.
