# P2201: past its capacity, a gateway serves few rekeys in time

**Known issue.** Once a gateway's machines run out of CPU, most calls across it are late or refused as `peer_unreachable`, where a node would refuse only the excess. Retries prolong that. Service returns when the load falls. Leave a gateway spare cores, and back off on 503.

**Found by** a model that traced the [gateway pairs that stayed refused](../reviews/features-and-protocol-for-0.5.0.md#promises-under-load). Those runs' records were gone, so their plan was run again, with 40 s of traffic after the last fault in place of 10.

**How it shows.** Each run had 15 or 16 machines and their clients on a share of one or two cores, at a host load of 120 to 140. The pairs across the gateway usually make about 95 calls a second.

| Cores | Seconds after the last fault | `enc_keys` across the gateway, a second | Served | Other pairs' calls served |
|---|---|---|---|---|
| 2 | 5 to 10 | 412 | 7% | 95% |
| 2 | 15 to 20 | 97 | 99% | 93% |
| 1 | 75 to 80, as the clients' backlog drained | 345 | 0.8% | 68% |
| 1 | 100 to 105 | 5 | 100% | No calls |

The checker judges service 5 to 10 s after the last fault, which is when the retries of that fault arrive. No pair was stuck: neither run ended with a book or a register catching up, and the first then served every pair.
With no fault, two networks on a share of one core served all of 80 rekeys a second in time. In five runs they served 5, 9, 34, 67 and 124 of 160 in time, and the last then 5 of 320.
The script's client shared a busy core too, and its part in the lateness was not separated.

**Cause,** by reading. A node sheds calls by its own queue, and an export waits elsewhere. It goes on for up to 10 s after its call was refused, so that a slow peer's keys serve a later call. That call makes an export of its own too.
A pair may have 1,024 under way, each with a connection for every errand, and only a failed export counts towards resting the pair. A late one does not.

**Not tried.** Refuse a call as `overloaded`, before it takes keys, while exports are late because of this network's own queues. That must tell those from a far peer's, whose exports are all late.

**Test.** `bugs/cases/p2201_gateway_past_capacity.py`.
