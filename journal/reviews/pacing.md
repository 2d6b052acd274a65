# Pacing between bursts

A model that did not write [the rule](../decisions/pacing-between-bursts.md) tested it. Each figure is one run, of the test profile's build of `1ce9f21d`.

Sites `a`, `b`, `c` and `d` each have a link to two relays, of 33 and 27, 19 and 11, 25 and 30, and 12 and 9 kbit/s. All traffic ends at `b`, and takes 90% of its key:
three **modest** pairs from `d` ask once a second, twelve from `a` six times, and ten to `c` three times. A rush adds twenty more from `a`, and an overload fifteen. The head start is two bursts.

## In the simulator

Each cell has the run with `--tune paced_share=0`, and then as built. A miss is a refusal that the judge does not put down to a shortage.

| Case | Bursts | Modest pairs lose | All refusals | Misses | Last refusal, after its end |
|---|---|---|---|---|---|
| A rush of 170 s | 5 s | 45, 9 | 18,423, 18,532 | 0, **19** | 0 s, **5 s** |
| The same | 20 s | 144, 33 | 16,410, 16,581 | None | 1 s, 2 s |
| The same | 60 s | 60, 11 | 10,981, 11,328 | None | 3 s, 1 s |
| A rush of 600 s | 300 s | 251, 68 | 26,767, **33,565** | 1,843, **2,483** | 84 s, 82 s |
| An overload of 300 s | 20 s | 101, 9 | 21,053, 22,044 | None | |
| An overload of 1,200 s | 300 s | 228, 127 | 59,654, 59,647 | None | |
| An overload by three pairs with keys of 8,192 bits | 20 s | 175, 35 | 11,510, 9,788 | None | |
| The faster link of `b` is cut for 170 s | 20 s | 223, 36 | 8,958, 9,023 | 57, 88 | 27 s, 27 s |
| An overload with critical and bulk pairs | 20 s | No critical rekey | 39,284, 39,457 | 1,129, 1,036 | |

No run had a violation. Pacing cut the modest pairs' losses by 44% to 91%. A stock's debt is remembered for minutes, but pacing did not prolong a shortage by more than one burst.

**Its cost grows with the time between bursts.** At 300 s a rush refused 25% more. Probably key was held for the rest of a period in which the rush then ended.

## On real processes

One `drill` of 150 s had a rush of 105 s, bursts 5 s apart, and lines with a round trip of 30 ms and 1% loss. A relay was killed, the other was paused, and `a` lost its disk.
The checker found no violation in 28,350 rekeys. No modest pair got `shortage`, and the last `shortage` came 2 s after the rush.

It missed 2,610 rekeys, of which about 1,000 were for `shortage`. The rest were late, `overloaded` or `warming_up`. Its four cores were shared with other work, and it was not run without pacing, so it says nothing of waits.

**Not tried:** shielded keys, guarantees, standbys and large networks in an overload.
