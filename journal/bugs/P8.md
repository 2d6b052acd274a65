# P8: a rekey can be missed when three machines fail silently in turn

**Known issue.** In about one seed in 15,000, a rekey is missed when three or more machines that it needs fail silently in turn.

**Found by** the fault search, in about one seed in 10,000, and traced by a model testing supply.

**How it showed.** While one machine failed at every site, a request was refused as `shortage`, at once or at its deadline.

**Causes and fixes.** Four places took a passing hitch for a lack of key.

| Cause | Fix |
|---|---|
| A link that was reopening declined with a level of 0. If news that it was back overtook the decline, it looked empty for 1 s. | `Declined` says that the link is down. The source avoids it for 5 ms, and keeps its level. |
| The source refused at once while links were a millisecond from being back. | It waits if it would have a route over a link that changed in the last 100 ms. Other links delay no refusal. |
| A refusal at the deadline made later requests yield, even the same pair's. | It does so only if a link has declined. |
| A shipment needs both lanes at one time, and takeovers held up one after the other. | The key also goes by one path, and is used alone once the request has waited 80 ms. |

The simulator's client also took a paused machine's refusal as final, while the other was about to serve it. The real client waits, and now the model does.

**What failed.** Using single-path key as soon as it arrived marked keys whose second lane was an instant behind, so it waits 10 ms. That wait made seed 450191820 miss, so it ends 20 ms before the deadline. Sending it ahead after a decline only doubled the declines.

**What is left.** With the first four fixes, one seed in 60,000 missed a rekey: the master's site, the second path and the slave's site each lost a machine silently, in turn. A request that has waited for a takeover now counts 50 ms more, which its caller may have spent at the failed machine. Several silent losses in turn can still exceed 200 ms.

**Cost.** A request that only a dead link could serve is refused up to 100 ms later, just after the link dies. After a stall a stock gets up to one lot more.

**Tests.** One for each cause in `scripted/supply/hitches.rs`, with two for what must not change. They replace the replayed seeds, which any change of timing made pass.

## Seeds that still missed

One seed in ten has such a drill, and 4 of 3,873 drills missed one rekey. Those and three more were traced. In each, three or more machines that the rekey needed fell silent in turn, and its stock was empty.
Each loss costs up to 70 ms, or 95 at a relay that has no calls. A master's client spends 50 ms at a silent machine, and a slave's 20.

| Seed | Took | Silent in turn |
|---|---|---|
| 450191820 | Refused | The source, and relays on both sides of a ring, so that no path was whole for 180 ms |
| 3298631887412 | Refused | Relays on both sides of a ring of 19, so that the first booking came back after 187 ms |
| 3299414887276 | 223 ms | A relay, the source as it waited for the second lane, and the destination |
| 770010060, 880005899 | 210, 203 ms | The source, relays, and the destination while the key waited for its second lane |
| 770036320 | 208 ms | The source, a relay, the destination and another relay |
| 770001729 | 205 ms | The source, a relay, the destination, and a relay of the path that was tried next |
| 770010727 | 202 ms | The source, a relay and the destination. Then the source left a reopened link unused for 20 ms. |

The last wait is now 5 ms, and that rekey takes 194. **No change removes the rest:** a key must be stored at both ends, and three silences of 70 ms in turn exceed 200 ms. Only quicker takeovers would make them rarer, at the price of needless ones ([S11](S11.md)).

Waiting only 30 ms for a second lane in a node's first second saved 880005899, and no other. It was not kept, since it marks more keys as single-path after every start.
Seed 450191820 passed once [W71](W71.md) had changed its timing. It misses again, for the cause in the table. The source dies 10 ms into the call, and two relays of the short side 65 ms later, while the long side has lost four. The key arrives after 194 ms. Seed 770001729 has passed since keys became hybrid. Seed 770036320 has since views. Seeds 20020375 and 20021556 missed because a lone relay had lost its quorum with its witnesses' first machines, and so could grant no pad. Such a node now takes witnesses without standbys.

In seed 2199120956014 a rekey takes 229 ms. Five sites lose a machine within 0.22 s, the source and the destination among them. In seed 1099609427986 one is refused while ten do.

`a_request_would_outlast_takeovers_that_come_in_turn` in `scripted/supply/hitches.rs` stages four silences in turn, and is expected to fail.
