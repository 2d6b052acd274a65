# Links whose key comes hours apart

A satellite gives about 1 Mbit in a pass, every three hours. Nodes learn a link's cadence from its bursts, which takes two of them and is forgotten at a restart. Until then `no-key` was raised, and a reserve held a fifth of one pass.

| Option | Verdict |
|---|---|
| Learn the gap, and store it | Not built. A new link would raise an alarm for six hours, and no node but its two ends could know the size of its reserve. |
| A schedule of passes | Not built. Clouds spoil passes, so nothing could rest on one. |
| **`burst_s` beside the link's mean rate, in the map** | Chosen. The rules for bursts of minutes then apply as they are. |

Four rules had taken a link's second for a natural unit, where one lot is 13 s of this link.

- The reserve has room for three more bursts, so that it outlasts two that are missed.
- What each class takes is measured over 15 minutes, not 5 s. One critical lot would have held back the whole pass. That is by reading, and has no test.
- Pacing goes by the link's own rate, not the network's median, and applies to optional second lanes at all times.
- A new fibre does not take the satellite's gap as its first guess.

Two nodes with `kbps = 0.0926, burst_s = 10800`, devices of a real size, a head start of one gap, and one pair at `rekey_hz = 0.3255`, which is 90%: all 56,246 rekeys of two days were served, with a p99.9 of 2.3 ms and no alarm but `single-path`. Check values and digests took 2.6%.
That is one run, of 150 s of CPU, so `crates/lab/sim/tests/scenarios/satellites.rs` has bursts 20 minutes apart. Passes that vary in size or time were not run, nor real processes.

The checker allows a shortage one burst to settle in, and takes the network's longest. So it judges the fibres of such a network loosely.

## Finer rules after 0.4.0

The manual leaves these out.

On such a link, second lanes, and stocks in a lasting shortage, leave key until the next burst for those that take less.
