# Telling a busy partner from a dead one

**Problem.** Heartbeats wait for the engine, so a long turn looked like a death ([S11](../bugs/S11.md)). The only defence was patience that grew to 40 times a machine's own lateness.
That made a real takeover wait 0.7 to 1.3 s ([S797](../bugs/S797.md)), and did nothing for the first stall, or for a partner that was late alone.

| Option | Verdict |
|---|---|
| Every heartbeat from a thread and on a connection of their own | Not built. Heartbeats are already 2,200 of an idle Tidewater's 5,000 turns a second, at over 100 µs each. Each would be a second waking at both ends, since the engines must still speak. And one that passes says nothing of the line that carries the commits. |
| Add the thread's wait for a core to the patience | Tried before, in S11. It delays real takeovers further. |
| Ask only when a heartbeat is 20 ms late, on such a thread and connection | Chosen. It costs nothing while both are on time. |

**What an answer means.** The asked thread posts a marker to its engine, and answers only if that is not taken within 2 ms. If the engine is on time, the line is to blame, and a lossy line must earn no patience.
A marker that has waited a second is a hang, and gets no answer either. So the markers are the count of the engine's progress.

| The partner | Is waited for, beyond the usual 50 ms |
|---|---|
| Has no pulse | 1.5 times this machine's own longest recent stall, which is 0 at a healthy one |
| Has one, and this machine is on time | 100 ms. So a healthy standby still replaces a starved partner within a call's time. |
| Has one, and this machine is late too | 100 ms and the old allowance, up to 5 s |

The first row cannot be 0. A quota or a hypervisor stops whole processes, pulse and all, and a site would then change roles at each stop.

No safety rule rests on any of this: the voters decide who serves. Pulses begin once the network is finalised, since release 0.4.0 would enter the connection in its trail as a refused peer.

## Results

In virtual time:

| Case | Before | After |
|---|---|---|
| The active machine stops after both have been waking 40 ms late | Takeover after 0.72 s | Within 200 ms |
| Two engines have a core in turn, for 120 ms each | A needless takeover | None |
| One turn of 130 ms, at either machine | Not run | No change of role or cover |

`drill takeovers --standbys --seed 8801 --head-start 15 --duration 45`, on 12 cores of a host whose other cores were full, with data on tmpfs. These are all the runs. "Before" is `a7ea154d`, optimised. The others are in the dev profile, which used about a tenth more CPU, and hold other changes too.

| Build | Generator's threads | Missed, of 135,000 | Takeovers seen, for 12 kills | Generator's longest lag |
|---|---|---|---|---|
| Before, with builds taking half of those cores | 1 | 134,993 | 3 | 2.8 s |
| Before | 1 | 4 | 12 | 16 ms |
| Before | 3 | 7 | 12 | 12 ms |
| With the pulse | 1 | 2 | 12 | 12 ms |
| `f32312dd` | 1 | 11 | 12 | 19 ms |
| `f32312dd` | 3 | **103,043, with hung calls** | 3 | 0.6 s |
| `f32312dd` | 3 | **47,034** | 11 | 0.24 s |

So the generator's lag came from a lack of cores, and more threads did not mend it. The drill shows no gain from the pulse.

In the last two runs one takeover filled all 12 cores, which are three quarters busy without it, and every site then stayed late to the end. [That was traced later](feedback-under-load.md).
