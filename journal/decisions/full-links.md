# What a full link draws

**Problem.** A full link drew 512 bytes a second and discarded as much ([L1491](../bugs/L1491.md)). That emptied a device which held a satellite's pass. But those draws were what showed a cut, a failed far device, and to routing that key was still expected.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Draw nothing | A full store's count stands still whether or not the fibre is cut, so every idle link would raise `no-key`, or none would. |
| Draw a fixed part of the nominal rate | At a fifth, a courier's load of 1 Mbit is still gone after 15 idle hours. |
| Draw only from a store that is full | Some devices stop counting at a number of their own, and would raise a false alarm for good. A far device that has failed would go unseen. |
| Let the reserve grow past its limit | The limit bounds the disk and a takeover's time. |
| Read the count, and draw only where it leaves a doubt | Chosen. `link/probes.rs` paces the draws, and `Device::doubt` says when one is needed. |

## Results

`simulate` on Tidewater, for 120 s with seed 1, before and after. Short reserves make links fill within the run.

| Scenario | Share of the bound | Link key dropped by nodes | `no-key` on |
|---|---|---|---|
| `saturation --load 1.3` | 81.7%, 81.7% | 0, 0 | None |
| `busy-link-dies --reserve-s 30` | 53.4%, 53.4% | 2.51%, 0.22% | The cut link in both |
| `slow-links --reserve-s 30` | 54.9%, 54.9% | 2.51%, 0.21% | None |
| `lumpy --reserve-s 60` | 56.5%, 56.5% | 0.10%, 0.05% | Five sound links in both |
| `takeovers --reserve-s 30`, with no standbys | 50.9%, 50.9% | 3.76%, 1.49% | |

`plan --dir` takes no measurement of a full link, so it is not affected.

## What is easy to miss

- Routing reads a burst's `bridge` of 0 as "no key is expected". A link that rests must go on saying that it expects some.
- `no-key` was cleared only by a block, which a resting link may not draw for minutes.
- The count is read every second, since a stuck one must be probed, and the answer seen, before the alarm's 5 s are up.
- The session's secret is replaced only with a block. A full link whose device makes nothing keeps it, as a dry link does.

## Finer rules after 0.4.0

The manual leaves these out.

A full link reads the device's count each second, and draws only to see that the device works. That pushes as much old key out of the reserve.

| The device's count | A full link draws |
|---|---|
| Shows no new key | Nothing. `no-key` is raised, as for a cut. |
| Rises | A hundredth of the link's rate at most |
| Is within a sixteenth of its capacity, is missing, or does not fall when key is drawn | A fifth of the link's rate, up to 4 kbit/s |

All that a link discards, whatever the reason, is counted in `keybraid_link_unkept_bytes_total` at its leader. `keybraid report` lists it as `discarded`, hourly or when a reserve is given up. Key that a full device would have dropped is left out.
