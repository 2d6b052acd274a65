# Direct calls

**Problem.** Tidewater took 13% to 16% more CPU than [in 0.4.0](../measurements/commit-order-beside-0.4.0.md), for [the recorder's sync](fewer-turns.md), which must stay.

**Outcome.** Two compiler flags win back 5% to 8% in a `cargo build --release`. No source changed, and the build takes no longer.

## How it was found

`perf` on Tidewater, on 8 cores of an Intel Xeon virtual machine, gave these counts. They include the generator's and the link simulator's.

| For one rekey | `epoll_wait` | `recvfrom` | `pwrite` | Sends | `futex` | `fdatasync` | Runs of main threads | Of disk threads |
|---|---|---|---|---|---|---|---|---|
| | 13 | 12 | 11 | 11 | 8 | 4 | 11 | 14 |

Yet the kernel was only 22% of the main threads' time. No function of ours had over 2% of it, and the allocator and the cryptography had 3% and 2%.
Functions of a few instructions stood as high as large ones. So the cost is in reaching code after a sleep, and not in running it.

In the program, 308,000 calls went through a GOT of 190 kB, and 150,000 were direct. On x86-64 rustc does that for a function of any other crate, if RELRO is full.
A cold call of that kind waits for its address to load before it can fetch any code.

With `-C relro-level=partial` rustc emits plain calls, which the linker resolves, and `-z now` has the linker make RELRO full again. 3,400 calls through the GOT are left.
`readelf` shows `BIND_NOW`, `PIE` and `GNU_RELRO` as before.

## Options

Four variants of `c78fcaa4` ran at once, on 8 cores each of a 32-core AMD EPYC virtual machine, and changed places for each of six rounds. Files were in memory, and a sync slept for 0.4 ms.
Tidewater ran by [`steady_trace.py`](../measurements/steady_trace.py) for 20 s, and the other cases for 4. Nothing was missed, and no key was wrong.

The CPUs waited 13, **1.5**, 69, 6.9, **3.3** and 24 s for their host. So the table has only the two quietest rounds, and then the range of all six ratios.

| | Tidewater's cores | Ratio | Its median, ms | `four-cores` | One client | The build's CPU, s |
|---|---|---|---|---|---|---|
| As it was | 5.46; 5.37 | | 4.53; 4.58 | 24,616; 22,768 | 973; 895 | 1,435 |
| **Direct calls** | 5.05; 5.03 | 0.92 to 0.95 | 4.27; 4.33 | 26,328; 23,473 | 1,013; 1,035 | 1,416 |
| With thin LTO and `opt-level = 3` too | 4.92; 4.81 | 0.90 to 0.93 | 4.14; 4.18 | 23,474; 23,248 | 1,121; 1,086 | 1,677 |
| Direct calls, and one address layout for all nodes (`setarch -R`) | 4.71; 4.73 | 0.86 to 0.91 | 4.13; 4.13 | 23,784; 24,536 | 1,008; 1,041 | |

No gain is shown in `four-cores`, whose code is warm. In the other four rounds direct calls gave 0.92 to 1.01 of its rate.

- **LTO** saves 1% to 4% more, for 18% more of a [first build](quick-build.md). It halves the link simulator's CPU, which may be what one client gains by. It stays off.
- **One layout** was only a diagnosis, since it gives up address randomisation. The guess is that nodes on one core then share its branch predictions, so some of Tidewater's CPU is the price of 60 nodes on one machine.

The package has fat LTO, and was [measured later](profile-guided-build.md). `RUSTFLAGS` in the environment replaces these flags, and `cargo install --git` does not read them.

## What stands in the way

The disk threads take 1.2 cores of 5.1, where 0.4.0's took 0.8 of 4.5, and the main threads about the same in both. So the regression is nearly all the third and fourth sync of a rekey, at about 100 µs each.
The journal already overwrites space that is on disk, and [`O_DSYNC` gained nothing](store.md#what-a-commit-costs). What is left is to let one of a call's two syncs stand for both, which changes what survives a lost disk. It was not tried.

## The misses

[Two runs of 90 s](../measurements/commit-order-beside-0.4.0.md) had missed 195 and 94 rekeys. Alone on that kind of machine, with the same head start of 10 s, three runs of 40 s missed none of 360,000. The CPUs waited 0.7, 0.1 and 0.1 s.

| Rekeys over 50 ms | In the first two seconds | Later | Longest, ms |
|---|---|---|---|
| `c78fcaa4`, 40 s on 8 cores | 462; 365; 407 | 0; 0; 1 | 126; 127; 159 |
| 0.4.0, 20 s | 345; 454; 0 | 0; 0; 0 | 131; 150; 48 |
| `c78fcaa4`, with a head start of 25 s, once, on a busy machine | 0 | 6 | 57 |

The slowest calls spent 35 to 65 ms waiting for a peer, and the rest on commits, answers and key: each was waiting for its own shipment.
A stock takes more than one key for each expected pair only over links that hold 10 s of key. After a head start of 10 s few do, so every stock ships at once as the load begins, and that fills the 8 cores.
The rule keeps stocks from hoarding what young links hold, and `drill steady` has a head start of 60 s. So nothing was changed. The earlier misses were probably this burst, but their times were not kept.

With `--standbys --idempotent` on 16 cores, the same burst made 3 of 60,000 late in a run that waited 5.8 s for its host. Runs that waited 2.8 and 0.1 s missed none.
Both of those had a stall of about 40 ms some 30 s after the nodes started. That is when the kernel would write out every node's 2 MB `reserve` file, but this was not checked.
