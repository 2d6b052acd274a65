# A dashboard that opens city by city

The page asked every machine each second, and drew every node. A continent has about 9,000 machines, and one round of `status` there takes seconds.

**Decision.** A city is a routing area of several nodes, with the trunk relays that are nearest to it. A page asks only one city's machines. A map with no areas is one city, so nothing changes for it.

| Option (only the first was built) | For | Against |
|---|---|---|
| Keep the whole map, and mark other cities' nodes as `elsewhere` | Nodes keep their numbers, so far pairs and paths have names | Each reply lists every node |
| Cut the map down to the city | Small replies | Reports name nodes by their numbers in the whole map |
| Ask all nodes, but rarely | One true headline | Alarms come late, and the cost still grows with the network |

On 330 processes in six cities, Chromium showed 53 to 60 nodes at a time, and changed city by the menu and by a search. It has not run at 5,000 nodes.

**A wrong guess** was that a city's nodes know of all its pairs. Only a master's node reports one, so forecasts are too long: [W380](../bugs/W380.md).
