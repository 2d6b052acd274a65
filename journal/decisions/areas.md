# Areas

**The problem.** Every node heard of every link, and each far route searched the whole map. On the generated continent a route from the hub took 4.6 ms, and a node kept notes on 11,000 links.

[Routing](../../docs/routing.md#areas) has the rules. No message, record or file changed.

## Options

- **Areas named in the network file.** They would never shift with a new link, but need a field in the signed map and an operator's care. Areas found by short rings are exactly the continent's 100 cities. Add names if real maps divide badly.
- **Paths through cities as part of the backbone.** Sources would hear of failures there. By a rough count the backbone would grow from 8% of links to a third.
- **One shared tree of paths.** Costs depend on a query's class, size and suspects, so only the relays can be shared.
- **Judging a whole route,** and searching the whole map if it was refused or flawed. This was built first: 0.38 ms for a route, against 5.6 ms with areas alone. But in a shortage every call would have searched the whole map.
- **Backing off after a fruitless search.** One dead site would then hide a way to its neighbour. So each search now asks, by a flood from both ends over the backbone, whether the whole map could do better. That needs no timer.
