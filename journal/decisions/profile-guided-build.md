# A profile-guided build

**Problem.** A node's profile is flat, and its time goes on [reaching code after a sleep](direct-calls.md). On a small network, with files in memory, a profile-guided build had saved 26% to 30% of the CPU. Tidewater, a real disk and the package's LTO had not been measured.

**Outcome.** The package and the image are built by [`packaging/build.sh`](../../packaging/build.sh). Beside a release build it saves **4% to 22% of Tidewater's CPU, and 13% to 29% with standbys and tokens**, and `four-cores` gains **9% to 24%**.
That is less than the small network promised, and by itself it reaches neither 0.7 of the CPU nor 1.4 times the rate. The build takes 19 minutes, where fat LTO alone took up to 13.

## The script

It builds with counters, runs eight drills on three generated networks of 12 nodes, and builds again by their profile. No benchmark uses those networks.
The drills have standbys and none, tokens and none, a takeover, a dead relay, a shortage, SKIP, batches, a handshake for each call, closed loops and an overload.

- **`keybraidd` is trained**, although drills run `keybraid node`. Counts belong to the library crates' functions, which both programs link from one Cargo run. The `+daemon` columns below ran `keybraidd` for each node.
- **The first build has no LTO,** which saves minutes. No function's counts were rejected as mismatched.
- **A slow host does not fail it.** Missed rekeys are ignored, and a drill that cannot run is tried three times. After that it warns and builds with no profile, since a partial one would mark the rest as cold.
- **CI** runs it on unoptimised code, beside the other builds, and fails if there is no profile. That is about 2,300 s of CPU. So CI checks the script and the drills, and not the optimised programs.

## Method

[`builds.sh`](../measurements/builds.sh) ran on two otherwise idle 32-core AMD EPYC virtual machines, for three rounds each. The first had the code of `673e356b`, and the second that of `93bc404b`. Both are from before a node's code went on huge pages.
Builds ran side by side in random places, or alone in random order. Each is driven by its own generator and link simulator, which the profile also speeds up.

Over whole runs the CPUs waited 53, 3, 11, 26, 19 and 99 s for the first machine's host, and 167, 305, 24, 20, 832 and 2,173 s for the second's. **The tables leave out each case that waited over 5 s,** so many cells have one or two runs.
Starved runs missed rekeys, and in the second machine's last round calls hung in every build. No other violation was reported.

## What it gains

On the first machine the profile-guided build did not yet split functions. Cells have the rounds in order.

| Case | Machine | Release | Fat LTO | With the profile | `+daemon` | Profile over release |
|---|---|---|---|---|---|---|
| Tidewater's cores, alone on the disk | 2 | 4.23; 4.34 | 5.02; 4.35; 4.13 | 3.29; 4.15 | | **0.78; 0.96** |
| Its median wait, ms | 2 | 3.8; 3.7 | 5.2; 3.9; 3.7 | 3.1; 3.9 | | 0.81; 1.06 |
| Its cores, four at once on a saturated disk | 1 | 5.16 | 5.08 | 4.53 | 4.48 | 0.88 |
| With standbys and tokens, alone | 2 | 8.24 | | 5.85; 6.45 | | **0.71; 0.78** |
| Two of those at once, on a saturated disk | 1 | 9.39 | 9.12 | 8.17; 8.40 | | 0.87 |
| `four-cores`, rekeys a second | 1 | 21,919; 23,941; 21,151 | 23,132; 23,231; 22,004 | 27,183; 26,192; 24,779 | 24,711; 27,045; 24,448 | 1.09 to 1.24 |
| | 2 | 21,511 | 21,141 | 24,305 | 27,918 | 1.13 |
| That with standbys and tokens | 1 | 16,619; 17,426; 16,577 | 18,095; 17,831; 16,134 | 19,334; 20,341; 18,569 | 19,215; 20,041; 20,548 | 1.12 to 1.17 |
| `one-client-2-hops` | 1 | 932; 991; 990 | 1,184; 1,098; 1,122 | 1,378; 1,396; 1,418 | 1,322; 1,372; 1,371 | 1.41 to 1.48 |
| `flat-out-2-hops`, in pairs | 1 | 23,895; 26,547; 26,494 | | 29,164; 31,413; 29,543 | | 1.12 to 1.22 |
| | 1 | | 26,688; 27,913; 29,703 | 28,920; 30,599; 35,395 | | |
| `search --seeds 40`, CPU (s), which is not trained | 1 | 10.5; 13.0; 11.6 | 10.4; 11.7; 11.8 | 7.9; 8.9; 9.1 | | 0.68 to 0.79 |

Runs in turn drift by more than the gain: one program took 3.29 cores and later 4.15. The proxy and the tunnel agent are not trained either, and were not measured.

## Each further option, by itself

| Option | Beside | Tidewater's CPU | `four-cores` | Taken |
|---|---|---|---|---|
| Cold blocks split from their functions, and the others ordered by ext-TSP | Fat LTO and the profile | 0.97; 0.93; 0.94 | 1.04; 1.11; 0.95 | Yes |
| The same | The profile, with no LTO | 1.01 | 1.05 | |
| Fat LTO | The profile and splitting | 0.96 | 1.09 | Yes. It is 5 of the 19 minutes. |
| BOLT | The profile, with no LTO or splitting | 0.98 | 1.06 | No. It gives about what splitting does, for another tool and a third pass. |
| Thin LTO with the profile | | | | It failed to build, and the log was not kept |
| The program on a tmpfs of huge pages | Fat LTO and the profile | 1.01 | | The mapping was not confirmed, and the disk was saturated. [A better trial](wakings.md) found a gain. |
| No PIE, or static linking | | | | Not tried. The first gives up address randomisation, and the second cannot load a PKCS#11 module. |

The linker gathers the hot functions: `keybraidd` has 2.5 MB of hot code, 4.7 MB split off, 6.3 MB that is cold and 6.1 MB besides. It is still a PIE, with `BIND_NOW` and RELRO.
BOLT first stopped at a function named `warm`, which it took for a part of another. `builds.sh` renames such symbols.

## The allocator

`four-cores` with each `MALLOC_CONF`, over that with none, side by side:

| Setting | Ratio | |
|---|---|---|
| `tcache_max:1024,dirty_decay_ms:0`, as the package had | 0.91; 0.79; 0.92; 0.84 | |
| **`dirty_decay_ms:0`** | 0.94; 0.86; 0.98; 0.96 | The package now has this |
| That, with `madvise` failing at once, without a system call | 0.92; 0.91; 1.00 | No clear gain |
| That, with threads caching up to 256 kB | 0.90 | |

So dropping `tcache_max` gains 3% to 15% at the peak. It had [saved 0.8 MB](../measurements/node-cost.md) of what is now 46 MB a node. Memory is locked and wiped as before.
The rest is the price of [not creeping](creeping-memory.md), and [S2421](../bugs/S2421.md) stays open. No other allocator was tried.

## `cargo install` gets none of it

A profile names functions by hashes of the compiler, the dependencies and the Cargo profile, so one that was kept in git would soon match nothing, silently. It is also 18 MB.
Making one trebles the wait for a first build. Fat LTO alone showed no clear gain on Tidewater, and more than doubles that wait. So the README's build is as it was, and the script works without the package.

## Wrong guesses

- That one disk could carry four Tidewaters side by side. Their median wait was 70 to 90 ms, and two gave 8 to 24. Commits were then shared by many calls, so those runs compare builds at a load that is not Tidewater's.
- That the allocator's cost was the failing `madvise`, which extent hooks could skip.

## What stands in the way

A profile does nothing for the kernel, the allocator's C or the cryptography's assembly. The kernel alone is [30% of `four-cores`](fewer-turns.md#the-roofline), and the disk threads [a quarter of Tidewater](direct-calls.md#what-stands-in-the-way). Those need fewer syncs, wakings and allocations.
