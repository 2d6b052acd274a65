# Beside `f181e46` and `57f07a3`

Each scenario had one 6-core virtual machine, which ran `keybraid drill SCENARIO` once with each commit, in turn. Each commit was judged by its own checker. No run had a violation.
`f181e46` twice failed to start on a port that was in use, and was started again.

| Missed; median and p99.9 wait in ms; nodes' cores | `f181e46` | `57f07a3` | `bccf5ce` |
|---|---|---|---|
| `steady` | 1,112; 18.2, 205; 3.7 | 0; 1.6, 5.7; 1.7 | 0; 1.7, 5.4; 2.0 |
| `busy-link-dies` | 1,030; 3.8, 72; 3.1 | 0; 1.4, 3.4; 1.3 | 0; 1.5, 5.1; 1.6 |
| `slow-links` | 2,194; 5.3, 146; 3.2 | 0; 1.5, 3.6; 1.4 | 0; 1.5, 3.8; 1.5 |
| `lumpy` | 2; 3.7, 62; 3.4 | 0; 1.6, 28; 1.8 | 0; 1.5, 30; 1.7 |
| `shortage` | 1,415; 3.1, 64; 2.8 | 0; 1.5, 8.6; 1.6 | 0; 1.6, 11.6; 2.0 |
| `tampering` | 2,616; 4.3, 254; 3.2 | 0; 1.5, 4.6; 1.5 | 0; 1.6, 6.3; 1.7 |
| `crashes` | 256; 3.7, 85; 3.1 | 0; 1.5, 5.4; 1.5 | 0; 1.6, 24; 1.8 |

So at Tidewater's load `bccf5ce` takes about a sixth more CPU than `57f07a3`, and its tail is longer in six scenarios of seven. Neither was traced. It ran first in five of them, while the machines' hosts were busiest.

`bench flat-out-2-hops --duration 6` ran alternately on 32 cores, with no miss.

| | `f181e46` | `57f07a3` | `bccf5ce` |
|---|---|---|---|
| Thousands of rekeys a second | 48, 45, 43 | 97, 118, 87 | 93, 111, 90 |
| Median node, MB | 133 to 142 | 211 to 308 | 114 to 120 |
