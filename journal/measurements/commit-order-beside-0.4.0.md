# The new commit order, beside 0.4.0

**The new build is faster than 0.4.0 with standbys and tokens, level with it at takeovers, and still slower without standbys.**
These figures compare two whole builds. What [the commit order](../decisions/commit-order.md) gains by itself is not measured here, and no cause was traced.

| Case | 0.4.0 | New | Quiet runs, of 0.4.0 and the new |
|---|---|---|---|
| Takeovers on 12 cores: missed, of 135,000 | 0, 0, 0 | **1**, 0, 0 | 3 and 3 |
| Standbys and tokens at 5 ms syncs: median wait, ms | 25.1 to 25.8 | 13.9 to 14.5 | 3 and 3 |
| Its nodes' cores | 6.29 to 7.35 | **8.02 to 9.45** | 3 and 3 |
| `four-cores`, rekeys a second | 26,314 | **22,553 to 25,330** | 1 and 3 |
| That with standbys and tokens | 11,735 | 15,983 to 17,992 | 1 and 3 |
| Tidewater on 8 cores: missed, of 270,000 | 0 | **195**, 0, **94** | 1 and 3 |
| Its nodes' cores | 4.55 | **5.12 to 5.28** | 1 and 3 |
| Its median wait, ms | 3.3 | **4.7 to 5.3** | 1 and 3 |
| One client, rekeys a second | 911 | **725 to 798** | 1 and 3 |

The last six rows rest on one run of 0.4.0, and need repeating. Its [earlier quiet runs](first-redesigns-after-0.4.0.md), on other machines, gave much the same for `four-cores` and for Tidewater's CPU and median.
No run had a violation, so no call hung.

## Method

`e6b9ed0f` (0.4.0) and `7e4419a4` ran alternately, the older first, three times each and with no warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC, ext4) whose host has other tenants.
Each comparison had a fresh machine. Later commits are not measured. After the edits that each comparison gives:

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --bin keybraid
PATH=$PWD/target/release:$PATH
ulimit -n "$(ulimit -Hn)"  # 20,000
unset TMPDIR               # A drill's files then go to /var/tmp, on the disk.
```

Each cell has the three runs in order. "Wait for the host" is how long the machine's CPUs, added together, waited for the host's. For a part of a run it is the steal time in `/proc/stat`.

## First comparison: takeovers, and slow syncs

The new drill runs these nodes [at niceness 10](../decisions/feedback-under-load.md), so 0.4.0's were made to do the same. `ps` showed all 108 at 10 in every run.

```sh
# In 0.4.0 only, before the build:
sed -i 's|^    if is_crowded {|    rustix::process::nice(10)?;\n&|' crates/site/node/src/daemon.rs

cc -shared -fPIC -DSYNC_MS=5 -o slow5.so crates/lab/drill/src/bench/slow_sync.c
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45 --json
TMPDIR=/dev/shm LD_PRELOAD=$PWD/slow5.so taskset -c 16-31 \
  keybraid drill steady --standbys --idempotent --head-start 12 --duration 20 --json
```

Each drill had the machine to itself.

| Whole run | 0.4.0 | New |
|---|---|---|
| Length, s | 104, 104, 104 | 105, 105, 105 |
| CPU that the host measured, s | 787, 821, 860 | 861, 894, 935 |
| Wait for the host, s | 0.28, 0.38, 1.19 | 0.26, 0.35, 0.62 |
| Of that, in the takeover drill | 0.23, 0.21, 1.09 | 0.18, 0.23, 0.24 |

| Takeovers, on 12 cores and the disk | 0.4.0 | New |
|---|---|---|
| Missed, of 135,000 | 0, 0, 0 | 1 (late), 0, 0 |
| Takeovers, for 12 kills | 12, 12, 12 | 12, 12, 12 |
| Keys marked as single-path | 34, 13, 27 | 13, 10, 9 |
| Median wait, ms | 5.59, 5.88, 7.32 | 5.79, 6.14, 6.57 |
| p99, ms | 29, 28, 37 | 31, 24, 26 |
| p99.9, ms | 66, 75, 78 | 70, 54, 64 |
| Longest, ms | 152, 177, 184 | 206, 162, 156 |
| Nodes' CPU, cores | 6.64, 6.90, 7.46 | 6.96, 7.12, 7.34 |
| Generator's and proxy's | 1.73, 1.79, 1.88 | 1.81, 1.87, 1.88 |
| Median node, MB | 42, 43, 42 | 52, 52, 52 |
| Median sync, ms | 0.54, 0.60, 0.71 | 0.56, 0.61, 0.70 |
| Longest sync, ms | 1.9, 2.9, 2.9 | 12.2, 3.3, 2.4 |
| Generator's longest lag, ms | 15, 15, 17 | 15, 7, 6 |

The new build's first run failed the drill, by that one rekey. Neither build had more than about 50 ms to spare, of the 200 that a rekey may take.

**This does not bear out [the earlier finding](takeovers-after-the-loop.md) that the new build misses fewer than 0.4.0.** There 0.4.0 missed at least 760 and 3,083, while other cases ran on cores 16 to 31. Here, alone, it missed none and never ran out of open files.

| Standbys and tokens at 5 ms syncs, on 16 cores | 0.4.0 | New |
|---|---|---|
| Missed, of 60,000 | 0, 0, 0 | 0, 0, 0 |
| Median wait, ms | 25.1, 25.6, 25.8 | 13.9, 14.1, 14.5 |
| p99, ms | 34, 35, 36 | 22, 24, 24 |
| p99.9, ms | 42, 42, 44 | 25, 30, 30 |
| Longest, ms | 46, 53, 50 | 43, 37, 36 |
| Nodes' CPU, cores | 6.29, 7.09, 7.35 | 8.02, 8.52, 9.45 |
| Median node, MB | 46, 47, 46 | 53, 53, 53 |
| Generator's longest lag, ms | 3, 4, 4 | 4, 5, 4 |

A rekey takes under three syncs' time, where it took five. Each run of the new build took 20 to 29% more CPU than the run of 0.4.0 before it.

## Second comparison: CPU

0.4.0's `bench` cannot send tokens, so in both builds the case `skip` became `four-cores` with them. The second edit leaves the new build's nodes at niceness 0, like 0.4.0's, and `ps` confirmed that.

```sh
# In both, before the build:
sed -i 's|two_paths("skip", 2, 256, &\["--closed-loop", "--skip"\])|Case { workload: Workload::FewCores(SMALL_KEYS, 4), ..two_paths("skip", 2, 256, \&["--closed-loop", "--idempotent"]) }|' \
  crates/lab/drill/src/bench/cases.rs
sed -i 's|MACHINES_PER_CORE: usize = 4;|MACHINES_PER_CORE: usize = 4000;|' crates/lab/drill/src/rig.rs

bench() { taskset -c "$1" keybraid bench "${@:2}" --duration 90 --reports /dev/shm/reports; }
TMPDIR=/dev/shm bench 0-7 four-cores & sleep 1
TMPDIR=/dev/shm bench 8-15 skip --standbys & sleep 1
bench 16-23 steady --head-start 10 & sleep 1
TMPDIR=/dev/shm bench 24-31 one-client-2-hops &
wait
```

**The host starved 0.4.0's first and third runs.** Nothing is concluded from those, whose figures are in brackets. The new build's first and third were only nearly quiet, and are its slower ones in all but the last case.

| Whole run | 0.4.0 | New |
|---|---|---|
| Length, s | 108, 107, 108 | 108, 108, 108 |
| CPU that the host measured, s | 1,515; 1,539; 1,569 | 1,616; 1,646; 1,627 |
| Wait for the host, s | **23.75**, 0.94, **15.42** | 2.61, 0.95, 1.79 |

| `four-cores` | 0.4.0 | New |
|---|---|---|
| Rekeys a second | (21,036); 26,314; (25,002) | 22,553; 25,330; 22,938 |
| Missed | (0), 0, (0) | 0, 0, 0 |
| Median wait, ms | (11.4), 9.3, (9.7) | 10.9, 9.8, 10.8 |
| p99.9, ms | (29), 25, (25) | 24, 21, 25 |
| Longest, ms | (42), 34, (33) | 36, 44, 38 |
| Nodes' CPU, cores | (3.03), 3.24, (3.22) | 2.97, 3.14, 3.05 |
| Median node, MB | (170), 169, (173) | 189, 192, 195 |

| That with standbys and tokens | 0.4.0 | New |
|---|---|---|
| Rekeys a second | (9,603); 11,735; (11,590) | 15,983; 17,992; 16,149 |
| Missed | (256, with a takeover), 0, (0) | 0, 0, 0 |
| Median wait, ms | (23.9), 18.9, (19.0) | 14.8, 13.0, 14.7 |
| p99.9, ms | (83), 86, (91) | 44, 46, 43 |
| Longest, ms | (328), 155, (130) | 60, 62, 79 |
| Nodes' CPU, cores | (2.64), 2.67, (2.74) | 2.95, 3.08, 3.01 |
| Median node, MB | (827); 1,001; (1,035) | 495, 527, 507 |

| Tidewater with no standbys, on 8 cores and the disk | 0.4.0 | New |
|---|---|---|
| Missed, of 270,000 | (3), 0, (0) | 195, 0, 94 |
| Of those, late | (3), 0, (0) | 176, 0, 90 |
| Refused | (0), 0, (0) | 19, 0, 4 |
| Median wait, ms | (3.99), 3.29, (3.70) | 5.27, 4.69, 5.12 |
| p99, ms | (31), 12, (18) | 41, 23, 48 |
| p99.9, ms | (98), 69, (72) | 178, 76, 158 |
| Longest, ms | (225), 152, (173) | 320, 176, 371 |
| Nodes' CPU, cores | (4.82), 4.55, (4.83) | 5.28, 5.12, 5.18 |
| Median node, MB | (44), 44, (44) | 53, 53, 52 |
| Median sync, ms | (0.6), 0.5, (0.6) | 0.7, 0.6, 0.6 |
| Generator's longest lag, ms | (47), 27, (36) | 60, 32, 57 |

**The new build failed this case in two runs of three.** When in the 90 s it missed was not kept. It was not run at niceness 10, which is its default here, nor alone on the machine.

| One client, over two hops | 0.4.0 | New |
|---|---|---|
| Rekeys a second | (825), 911, (860) | 798, 760, 725 |
| Missed | (0), 0, (0) | 0, 0, 0 |
| Median wait, ms | (1.07), 0.99, (1.03) | 1.03, 1.13, 1.18 |
| p99.9, ms | (9.3), 8.9, (8.8) | 12.1, 12.0, 12.0 |
| Nodes' CPU, cores | (1.05), 1.08, (1.05) | 0.88, 0.87, 0.87 |

## Limits

Takeovers were timed only at niceness 10, alone and on a quiet host. The collapses of earlier builds came at niceness 0, on a shared disk or on a starved host, and none of those was tried again.
The drill itself changed between the builds, so these compare two generators and proxies as well as two nodes. The generator's lag is part of each wait.
The four cases that ran at once shared the memory's bandwidth. With files in memory, a case pays for no sync but the added one. There was no added delay on loopback.
