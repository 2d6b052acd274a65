# Areas and `generate continent`

Every node hears of every link, and each far route searches the whole map. `areas.patch` has two commits: areas with shared route searches, and the generator.
Apply it with `git am -3`. It was tested on `769159f8`, by unit tests only. **No node has yet run with areas, simulated or real.**

## Design

No message, record or file changes. A map of up to 300 linked nodes is one area, and routes as before.

| Part | Rule | Module; hook |
|---|---|---|
| Areas | An area is what rings of up to six links hold together, with its one-link sites. Links between areas are the backbone. | `topology/areas.rs`; `Topology::new` |
| Gossip | A node drops reports of another area's links, so they stop one hop outside it. | `Levels::learn` |
| Unheard links | Presumed up, with 60 s of key, until a booking says otherwise. One found down is avoided for as long as it has been down (5 ms to 1 s), and is dear for 10 s. | `levels/unheard.rs`; `Levels::{quote, last_word, sight_down}` |
| Corridors | For 10 s, routes to an area search only the two end areas and the relays of earlier routes. A refusal, a lost second lane or a doubtful hop brings a full search, which widens the corridor. | `levels/corridors.rs`, `policy/router/sharing.rs`; `Router::confined` |
| Generator | It picks one routing and makes each link fast enough for it. The trunks out of the hub's city are made no faster, so the bound is known with no solver. | `generate/continent.rs`, `generate/shape/continent.rs` |

Options that were weighed and not built:

- **Areas named in the network file.** They would never shift with a new link, but need a field in the signed map and an operator's care. Add it if real maps divide badly.
- **Paths through cities as part of the backbone.** Sources would hear of failures there. By a rough count the backbone would grow from 8% of links to a third.
- **One shared tree of paths.** Costs depend on a query's class, size and suspects, so only the relays can be shared.

## What has run

The core's unit tests pass, with 11 new ones. So do four of the generator, one of which needs `--include-ignored`. The simulator's test targets pass `cargo check`.

Seed 1 gives 5,000 nodes, 11,000 links, 100 cities and 700 trunk relays, in under 5 s. Median and fastest links are 29 and 500 kbit/s in cities, and 20 and 150 on trunks. Round trips reach
59.5 ms, or 149.6 overseas. It has 500,000 pairs over 174,577 ordered pairs of sites, 11,004 hub members, and 109,000 rekeys a second, of which 1.05% are far. The scenario file takes 14 MB.
The solver confirms a supply of 1.25 at 12, 60 and 250 nodes. It has not been tried at 5,000.

The areas found on that map are its 100 cities. A throwaway test routed from the hub to random members, with every link full, at 250 routes a virtual second. Each row is one run, in the dev profile on a busy machine.

| | Links heard | CPU for a route | Mean hops | With two lanes | Routes |
|---|---|---|---|---|---|
| Neither | 11,000 | 4.6 ms | 60.2 | 95.2% | 500 |
| Areas alone | 959 | 5.6 ms | 60.2 | 95.2% | 500 |
| With corridors | 959 | 0.38 ms | 60.4 | 95.3% | 5,000 |

That is 0.1 cores, if each of the hub's rekeys needs a route. Gossip traffic was not measured. Clippy, the scripted tests, the scenarios and the fault search have not run.

Changed checks: the recipes' property test leaves out `continent`, whose links break its limits, and draws the other shapes as before. `power_feeds` now takes in a 24-node continent, and has not been run so.

## Next

1. **A split area.** If a city's halves meet only through trunks, each keeps its last word of the other. A link last heard of as down stays so, and pairs that are served today would be refused.
   Treat as unheard each link of the area that its usable links do not reach. Fix this before the patch lands.
2. Run the existing tests, and compare `generate cities --nodes 1000` with and without areas. Let the fault search lower `SMALL_NETWORK`, or it will never meet one.
3. Simulate 500 and 1,500 nodes with `--faults cut,kill,isolate`. Cutting one of the hub city's four trunks leaves it about 0.94 of its demand, so reserves must bridge that.
4. A booking returns levels but no floors or rations, so a source may keep asking a short link in another area. Fairness there is untested. A first shipment that skips booking stalls on a dead unheard link.
5. Each refusal, and `ration` and `awaits_link`, still search the whole map. A shortage at the hub would cost as much CPU as today.
6. The backbone grows with the network: a node hears of about ten times as many trunk links at 5,000 nodes as at 500. Measure whether traffic stays within twice. `Levels` also keeps an entry for every link.
7. `status` and `plan` should show the areas. The parallel simulator and the other tools for this size are not begun.
