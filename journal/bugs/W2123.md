# W2123: `explain` gives the wrong step for four faults

**Found by** a model that planted 17 faults which `examples/explain.sh` does not.

| Fault | It said | It now says |
|---|---|---|
| A relay is dead | Add or upgrade links | That relay does not answer |
| Reserves are frozen after a blackout | Add or upgrade links | Thaw |
| The keepers of a pair within a site have slow disks | Give the site more cores | Slow disk at that neighbour |
| A restriction was lifted up to a minute before the period | The master keeps getting 401 | Nothing |

**Cause.** It asked only the pair's own sites and recorders, and took any `overloaded` for a lack of CPU.

**Fix.** It also asks the ends of the scarce links, and the neighbours of a site whose calls wait for answers. A 401 counts only within the period.

**A fifth,** which the dashboard's test met on a busy host: a machine that was paused for 150 ms each second was not named, or its line was. A second counted as slow only if stalls made most of its lateness, and 70 prompt wakes outweighed one. Now 75 ms of stalls count too.

**Left as they are.** For a hung disk or token at the other site it names the site, and sends the reader to `status`. It says nothing of a caller's 400s, or of 401s at a third node.

**Test.** `bugs/cases/w2123_explain_names_the_wrong_cause.py`.
