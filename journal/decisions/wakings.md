# What a waking costs

**Problem.** Tidewater takes 1.65 ms of CPU for a rekey, where a busy hub takes 0.14. The aim was 0.85 of that from the code alone, and 0.4.0's median wait without standbys.

**Outcome.** Two changes were kept. With the round's other changes up to `72a469a3`, a small mesh without standbys takes **0.89 to 0.92** of its CPU at `673e356b`, and its median wait is 0.2 to 0.3 ms shorter. So both aims are missed there.
With standbys and tokens it takes **0.85 to 0.93**, and waits about 1 ms less. The two changes' own gains multiply to 0.88 without standbys, and 0.84 with them.

## Method

Figures are from a 32-core AMD EPYC virtual machine that was busy with builds, and a real ext4 disk with no journal. Builds are incremental, with 16 codegen units and no profile.
The host's speed changed by up to 1.5 times between minutes. So variants ran **at once on the same 8 cores**, and only figures of one run compare. Two copies of one variant then differ by up to 2%, and mostly by under 1%.

The load is `generate mesh --nodes 12 --pairs 400 --supply 1.5 --seed 3`, drilled for 14 or 15 s after a head start of 8. With standbys it has tokens, and `--load 0.7`. Most variants were switches in one program.
Every key was checked. Where the host was slowest some rekeys were late in every variant, and those runs are marked.

## The census

[A patch](census-of-wakings.patch) against `673e356b` charged each waking's CPU to the events in it. This is Tidewater on 12 cores, where 446 of 126,000 rekeys missed for want of them.

| For one rekey, on the main threads | Wakings | µs each | µs |
|---|---|---|---|
| The two calls | 1.58 | 301 | 476 |
| A recorder's answer | 2.23 | 162 | 362 |
| The end of a sync | 2.07 | 147 | 305 |
| An entry at its recorder | 1.49 | 140 | 208 |
| A recorder's beat, or a second question | 0.48 | 135 | 65 |
| Shipments and binds | 0.65 | 247 | 160 |
| Timers, and wakings with no event | 0.90 | 118 | 107 |
| Reports of collected keys | 0.15 | 249 | 37 |
| Links' intake, gossip and beats, views, status and the rest | 0.49 | 196 | 96 |
| **All** | **10.04** | **181** | **1,816** |

The disk threads took 578 µs more, and folds 52. With standbys and tokens the small mesh had 21.9 wakings: 8.4 for the partner's messages, 4.6 for syncs, and 3.0 for timers or nothing.

On a mesh of 20, a rekey and its two clients made 9 `epoll_wait`, 10 reads, 10 sends, 8 `pwrite`, 6 `futex` and 2.7 `fdatasync`. Only one read in a rekey finds nothing, and that is the look for a caller that has run ahead. So there are hardly any idle system calls to remove.

## The roofline

The kernel is under two fifths of the nodes' CPU. The rest is user code that finds nothing in the caches.
Thirty-two processes that slept for up to 6 ms and then followed 400 pointers took **324 ns a load**. On huge pages they took 237, and 115 to 133 if they prefetched. A lone process showed no such difference, since it keeps its address translations.

| For one rekey, in the quietest run | µs | How it was counted |
|---|---|---|
| Four syncs, in the kernel | 290 | 71% of the disk threads' 403, by a profile |
| Sockets, `epoll_wait` and waking the disk's thread | 270 | 19% of all, by that profile |
| The work itself, warm | 140 | As at a busy hub |
| **Floor** | **700** | |
| Reached | 1,405 | |

The difference is cache misses, and background work on behalf of no call.

## What was kept

| Change | Nodes' µs for a rekey, without and with it | Ratio |
|---|---|---|
| **The disk's thread answers** for a recorder | 1,918 → 1,873; 2,007 → 1,950 | 0.98; 0.97 |
| And for a standby | 3,354 → 3,207; and, against `673e356b` on a slower host, 4,236 → 4,143 | 0.96; 0.98 |
| **An active machine's own sync wakes nobody** beside a quick standby | 2,886 → 2,796 and 2,800, in one run | 0.97 |
| **The code is on huge pages** | 1,778 → 1,622; 1,666 → 1,493; 2,061 → 1,846, with 2 late in each 5,600 or fewer | 0.91; 0.90; 0.90 |
| All, with the round's other changes, against `673e356b` | 2,338 → 2,115; 1,850 → 1,652; 1,532 → 1,405 | 0.90; 0.89; 0.92 |
| The same with standbys and tokens | 4,849 → 4,111; 4,528 → 4,231, with 102 and 10 of 3,920 late; 3,306 → 2,827 | 0.85; 0.93; 0.86 |

The first three have fewer runs than the rule of three asks, for want of cores. Their counts are exact: a rekey polls its engines 6 times, from 8 without standbys and 10 with them. [Tests](../../crates/lab/sim/tests/scripted/wakings.rs) hold that.

**Tidewater itself could not be compared.** Its 8 cores were shared with a run of CI. In turn, `673e356b`, `72a469a3` and the first again took 3.98, 3.93 and 5.37 cores, and missed 11,002, 932 and none of 48,000 rekeys.
Nor could `four-cores`, which gave 6,886 and 5,916 rekeys a second before, and 4,996 and 8,485 after.

**Answers.** After each poll the core [says](../../crates/site/core/src/machine/quiet_sync.rs) what the end of the commit in flight would cause. If that is only word to another machine, the disk's thread writes it to the connection once the sync has succeeded.
Any turn first takes the answer back, so one that leaves is what a poll would have sent. It is queued under the same lock, which keeps a standby's messages in order. The simulator takes the same path.
A commit that shares its sync with other work wakes the engine as before, which a third or more do. A standby that is 5 ms late causes a turn, so it is asked for a sign of life as soon as it was.

**Huge pages.** The linker aligns the program to 2 MB, and a node asks the kernel to collapse its code as it starts. A kernel or file system that cannot leaves it as it was. [A test](../../crates/site/node/tests/alignment.rs) holds only the alignment. The costs:

- **The program's address has 19 random bits, where it had 28.** That is from 60 starts of each, with `vm.mmap_rnd_bits` at its default of 28. It holds for every command of `keybraid`, whether or not it gets huge pages.
- A node's resident size counts the whole code, which was 15 MB more here. All of a machine's nodes share it.
- The file has up to 4 MB more of zeros.

A profile-guided build keeps its hot code on fewer pages, so it should gain less. One trial on such a build showed no gain, but its disk was saturated and its mapping was not confirmed.

## What was not

| Option | Result |
|---|---|
| [The kernel's timer](kernel-timer.patch) for the engine, since Tokio's wakes its thread at each multiple of 64 ms on the way | 1,872 → 1,873; 1,932 → 1,950; with standbys 3,184 → 3,207. It saved only 0.1 to 0.3 wakings. |
| [The first heap on huge pages](heap-on-huge-pages.patch) | 0.95; 0.98; 0.97, for 10 MB more in each node, which has 16 of its own |
| 6 MB of them, in an arena for the engine's thread | 1.00; 0.98; 0.98, for 2 MB and six unsafe calls |
| jemalloc's `thp:always,narenas:1` | 0.95 with the code on huge pages in both, and no more memory. It would hold for the whole program, and leave a hub's threads and the simulator's with one arena. That was not measured. |
| Read-only data on huge pages too | 1.02; 1.02 |
| Syncs on the engine's thread, as a bound on the hand-off's cost | 0.89, in one run. A slow sync would then hold up calls. |
| No header in a commit; `O_DIRECT` with `O_DSYNC`; both writes direct | 179, 169 and 222 µs against 191, in a small C program. The first two give up the header. |
| Larger lots, or no booking for a top-up | Not built. After a head start of 25 s, stocks already hold an estimated third of the links' key, and a slow link has less pad in hand than one lot. All bookings together are 3% of the CPU. |

**Wrong guesses.** That a waking costs 95 µs whatever it does. The ones that were removed came within a millisecond of another, or touched little, so an eighth of the wakings was a fortieth of the CPU.
That the first gain from huge pages was the heap's: the same switch had also let the kernel map the code so. And that two builds compare wherever their files lie: that changes how their code is mapped.

## What stands in the way

- **Cold caches**, by the roofline above. Only less work for each call, or a build that packs it, lessens them.
- **A sync sleeps three times here,** for its data, its inode and the flush. With no journal, ext4 writes the inode for a new modification time even in `fdatasync`, which is a quarter of that call's CPU. No flag turns that off. A file system with a journal should not pay it, but none was measured.
- **The wait without standbys.** 0.4.0's recorder confirmed from memory while the node synced. Now each call waits for a hop, the recorder's sync and a hop back, with three threads to wake on the way, where there were four. 0.4.0 was not run beside this build.
