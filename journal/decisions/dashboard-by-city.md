# A dashboard that opens city by city

The page asked every machine each second, and drew every node. A continent has about 9,000 machines, and one round of `status` there takes seconds.

**Decision.** A city is a routing area of several nodes, with the trunk relays that are nearest to it. A page asks only one city's machines each second. A map with no areas is one city, so nothing changes for it.

| Option (only the first was built) | For | Against |
|---|---|---|
| Keep the whole map, and mark other cities' nodes as `elsewhere` | Nodes keep their numbers, so far pairs and paths have names | Each reply lists every node |
| Cut the map down to the city | Small replies | Reports name nodes by their numbers in the whole map |
| Ask all nodes, but rarely | One true headline | Alarms come late, and the cost still grows with the network |

On 330 processes in six cities, Chromium showed 53 to 60 nodes at a time, and changed city by the menu and by a search. It has not run at 5,000 nodes.

## Pairs from other cities

A wrong guess was that a city's nodes know of all its pairs. Only a master's node reports one, so forecasts were too long: [W380](../bugs/W380.md).

| Option (only the first was built) | For | Against |
|---|---|---|
| Each round also asks 128 far machines that have such pairs or were never asked, and 128 others | The figures are those of `status`, and nodes do not change | Up to 256 more calls a round |
| A destination reports the stocks that end there | No more calls | It sees only what was shipped, so nothing in a shortage, and no pair that passes through |

By that arithmetic 9,000 machines take 36 rounds at first, while the headline says that pairs are still being counted. After that, a node's first pair with the city can take 71 rounds to show.
The timeline has the far episodes only of nodes that now have such a pair. `keybraid report` has all.
