# P2201: past its capacity, a gateway serves few rekeys in time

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

**Fix.** The master's node bounds the exports under way to each peer, and refuses the excess as `overloaded` before it takes keys. A bound begins only when even the quickest export has become slower in three periods running, and is 80 ms beyond the usual. A far peer, a peer that turns slow at once, and hung pairs so bring none. It is steered to 30 ms beyond the usual, and dropped if four exports at a time are no quicker. Critical calls are exempt.

| Both networks on one core: rekeys in time, a second | 0.5.0 | Fixed |
|---|---|---|
| 160 offered, which is about capacity | 122; 131; 152 | 160; 136; 135 |
| 500 offered | 36; 50; 28 | 157; 150; 170 |
| There, calls with no answer | 187; 209; 178 | None |
| 80 offered, straight afterwards | 76; 65; 79 | 80; 80; 80 |

**What failed.** Steering by the mean time went on refusing bursts below capacity after an overload.

**Cost.** In virtual time, a peer whose time grew from 1 to 300 ms over 0.6 s cost some refusals, fewer than 1.5 s of calls, before the bound was dropped. Guarantees are not considered. At six times capacity the first 1.7 s is still late, since a queue takes 0.4 s to show. When a far network suddenly had a tenth of its CPU, the bound did not always begin within 2 s, and calls got `peer_unreachable` as before. Several sites that share one gateway were not tried.

**Tests.** Those in `crates/site/node/src/key_service/exports.rs`. `bugs/cases/p2201_gateway_past_capacity.py` shows the refusals on real processes. It replaces a script that showed the bug only by timing, and not in every run of 0.5.0.
