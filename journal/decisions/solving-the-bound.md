# Solving the bound

The bound is a maximum concurrent flow. A run's report needs it once, and once more for each phase
with a refusal. `plan` needs it again for every link and node that might be lost: 190 solves for
Tidewater, 3,200 for 1,000 nodes. So one solve has to take milliseconds.

Times are from the dev profile (`opt-level = 2`) on a shared AMD EPYC machine.

| Method | Tidewater | Larger |
|---|---|---|
| One linear program in Clarabel, with a variable for each source and direction of a link | 0.50 s, 11,960 variables | 13.7 s for 250 nodes, 157,300 variables |
| Routes generated from prices, balanced by an augmented Lagrangian, to 0.1% | 38 ms | 0.03 to 0.12 s for generated networks of 1,000 nodes; 0.67 s for 17 joined Tidewaters |
| The same to 1%, then Clarabel on those routes until no cheaper one exists | 70 ms, to six figures | not used above 400 links |

The single program is the simplest, and gives the same 1.280012. But Tidewater's losses would take
95 s, and 250 nodes' three hours. It stays in the tests as the independent answer. HiGHS was not
tried, because building it needs cmake.

We use the third method up to 400 links and the second above. Both start again from the routes they
have, and stop once a supply of 1 is proven, which settles most losses at once: Tidewater is shown to
have no shortage in 1.5 ms. Neither is trusted. The lower bound is read off the routing and the upper
from shortest paths at the final prices, so a solver that stalls gives a wide range, not a wrong number.

The balancing has one real setting, the typical price. On the 17 Tidewaters, 0.1 took 0.67 s and 0.03
took 0.46 s. On the generated networks 0.3 and 0.01 were each two to eight times slower than 0.03.
We use 0.05.

## The second path

The rule that no link carries more than 31 of a key's 32 bytes is a limit for each pair on each link,
which would multiply the program's size. But the cheapest such flow is always 30/32 on the cheapest
path and 1/32 on each of the cheapest two disjoint paths. So each demand becomes two ordinary ones,
the second routed by Suurballe's method, and the same solver applies. A shielded demand is the same
on a graph with split nodes. Property tests compare both with the program that has the explicit limits.

The second path costs Tidewater 0.6% of its bound. On generated 60-node networks (seed 1) it costs
0% to 1.1%, except on the plain ring, where it costs 58%.

## Upgrades

A link's price times its rate limits what doubling it can add, so we first tried only the 12 highest.
On Tidewater that found the best (1.299) but missed the next four (1.297 to 1.291), reporting 1.286
instead: with 63 links full at once, prices hold only for small changes. We now try 64.

## Times of `plan`

With `RAYON_NUM_THREADS=2`, in a release build on a busy AMD EPYC machine: `steady` took 1.9 s, `crashes` (15 phases) 5.1 s, and 1,000
generated nodes (8 phases) 4.5 s. The slowest network tried, 17 joined copies of Tidewater that are all near their bound, took 51 s.

## Finer rules after 0.4.0

The manual leaves these out.

The bound is exact up to 400 links. Above that it is solved to 0.1%, and losses to 0.5%. Above 4,000 links, `plan` may list a loss that causes no shortage, but it overlooks none.
Without `--all-phases`, only 4,000 ÷ links phases get `second_path`, `losses` and `upgrades`.
