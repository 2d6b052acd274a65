# Changed checks, to be reviewed

| Check | Change |
|---|---|
| `a_large_network_is_asked_and_judged_one_city_at_a_time` | It wanted exactly 200 calls in two rounds, and now exactly 628, since [W380](../bugs/W380.md)'s fix asks other cities. A new test holds 2,000 nodes to 712. |
| `two_thousand_seeds_break_no_promise_and_reach_every_case` | It need not reach the new case `mask-erased`. The seeds that renew masks must. |
| The attacker of `scripted/hybrid` | It takes the mask of each wrap's epoch, or the first that the node still has |
