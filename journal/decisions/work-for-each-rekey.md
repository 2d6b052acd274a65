# The work for each rekey at a busy site

**Problem.** `four-cores` was to reach 1.2 times 0.5.0's rate by code alone, with and without standbys and tokens. This page is about the engine, the ledger and the store.

**Outcome.** Their changes save about 3% of the nodes' CPU. **They do not give 1.2,** and nothing that was tried put the idle quarter of the cores to work.

With all the other changes up to `72a469a3`, beside the like build of `673e356b`, in four alternate runs of 4 s:

| Rekeys a second | Before | After | Ratio of the medians |
|---|---|---|---|
| `four-cores` | 28,150; 17,814; 18,452; 21,403 | 25,547; 24,490; 21,344; 26,565 | 1.26 |
| With standbys and tokens | 17,567; 20,963; 22,531; 14,996 | 24,262; 22,190; 20,900; 20,030 | 1.12 |

The ranges overlap, so those ratios need a quiet machine. The first came from busier cores, 2.99 against 2.52, and not from cheaper rekeys.

`hub --hub-cores 2 --capacity 4000`, three runs of 6 s, showed **no gain in CPU**: the busiest machine took 218, 211 and 213 µs a rekey, against 206, 219 and 183. It missed none, against 0, 753 and 499. The median node had 68 MB against 55, which was not traced.

## How it was measured

A 32-core AMD EPYC virtual machine with a load of 50 to 140, and files in memory. Builds are incremental, with 16 codegen units, and are compared only with their like. `bench` checks every key, and none was wrong. A few runs missed up to 126 rekeys, with old builds and new.

One build gave 5,500 to 23,400 rekeys a second within a few minutes, and alternate runs differed by a fifth. So a small gain was judged in two other ways:

- **Together.** Two builds ran at once on the same cores for 8 s, and their CPU for each rekey was compared. That agreed within about 3% in the calmer spells, and within 12% in the worst.
- **Instructions.** Callgrind counted inside `Machine::poll` and `Machine::handle`, over 20,480 simulated rekeys of the same load with 1 ms syncs. SHA-256 is left out, since Valgrind hides the processor's instructions for it. The count includes the filling of the links.

## Where the time goes

Shares of the CPU at `749389c6`, from one profile of about 12,000 samples each. The last column is the hub's first machine, on two cores with 6,000 rekeys a second.

| Share, % | `four-cores` | With standbys and tokens | `hub` |
|---|---|---|---|
| Callers' connections: the kernel, TLS and HTTP | 36 | 28 | 17 |
| Routing and checking a call | 11 | 10 | 7 |
| The engines | 27 | 29 | 35 |
| Of that, the standbys' loading of pages | | 4 | |
| Disk threads | 5 | 5 | 5 |
| The fold | 4 | 5 | 4 |
| Peers' connections, the runtime and the rest | 17 | 23 | 32 |

After 76 s with tokens, when keys are ending too, the loading was 5% and the fold 8%.

**The roofline.** An engine, a store and a fold that cost nothing would give 1.56 times the rate in the first column and 1.64 in the second. So 1.2 needs nearly half of their time.
No function of theirs has over 1.3%, and no instruction of the program itself over 0.6%. The hottest are loads and atomic counts, at 0.1% to 0.4% each, so the time seems to go on cache misses. The machine has no counters to confirm that.

## What was kept

| Change | Its own gain |
|---|---|
| An audit entry holds its paths in place, with no allocation or shared count | The disk threads, which drop the entries, took 17.6 and 16.5 samples for each 100 of the callers' sends and reads, from 19.1 and 18.3. That is about 0.5% in all. The core's instructions did not fall: 187,900 a rekey, from 187,600. Five runs together gave 0.90 to 1.14, which settles nothing. |
| A waiting reply looks up its audit entries only at first, after a change of recorder, and once all else is in place. Pairs' queues are hashed, buffers are not regrown, and a peer's stocks are found by one search. | 181,700 instructions a rekey, from 187,900. With standbys and tokens **238,400 from 260,700**, of which about half is the search: each poll ranked the witnesses. |
| Those two, run together with the build before them | **0.967, 0.965 and 0.985** of the CPU. With standbys and tokens **0.967, 0.959 and 0.984**. In a noisier spell, beside a third build: 0.99, 0.93 and 1.02. |
| A standby packs a page as it loads it, if every key has been read, and shares the record | Its packing went from 1.3% to 0.5% of all the nodes' CPU, and its unloading from 0.7% to 1.1%. One profile each. Too small to time. |
| The engine keeps its own copy of the configuration | Four fewer takings of a lock that every connection shares, for each call. Too small to time. |

The second row was measured while it also spared a clone of each entry for the recorder, 0.2% of a profile. That part was dropped when entries came to go through the standby.

No test holds the first two gains, since the tests have no count of allocations or instructions. `a_standby_packs_a_page_as_it_loads_it_if_every_key_has_been_read` holds the packing, and fails without it.

## The idle cores

A timeline of every thread, at 0.2 ms, showed turns of 2 to 3 ms with nothing else running. The guess was that those make the 256 callers move as one convoy. **Shorter turns changed nothing.** [The patch](shorter-turns.patch) has these switches, against `673e356b`.

| `four-cores`, alternately | Rekeys a second | Cores busy, of 4 |
|---|---|---|
| As it was: 512 events a turn | 20,973; 17,643; 17,004 | 2.97 |
| 48 calls a turn, after every other event | 22,153; 17,571; 14,078 | 2.97 |
| 24 | 22,284; 16,932; 14,532 | 2.99 |
| 12 | 23,365; 17,860; 12,743 | 3.00 |
| 24, and none in a turn that has a sync or a message to act on | 25,941; 16,041; 16,345 | 2.98 |
| 24, yielding between turns | 17,919; 16,023; 13,169 | 2.93 |
| Later, as it was | 12,875; 14,125; 14,216; 16,692 | 2.89 |
| A thread for the engine | 12,147; 11,331; 15,301; 18,270 | 2.75 |
| That, with 24 | 12,170; 11,287; 15,603; 15,660 | 2.83 |
| Later, as it was | 15,933; 13,018; 14,296; 17,328 | 2.95 |
| The disk threads not under `SCHED_BATCH` | 15,260; 14,632; 14,464; 16,819 | 2.96 |
| No thread under it | 16,143; 14,827; 17,056; 17,022 | 3.01 |

In `flat-out-2-hops`, four runs suggested 1.2 times the rate for the thread, and for 16 calls with yielding. Six more gave medians of 33,600 as it was, 33,200 and 32,600.

What does move it is the number of callers, in one run each:

| Pairs | Rekeys a second | Cores busy | µs for each |
|---|---|---|---|
| 64 | 8,651 | 2.57 | 297 |
| 256 | 15,744 | 3.02 | 192 |
| 1,024 | 21,807 | 3.54 | 162 |

That fits about 152 µs for a rekey, and the rest for commits and wakings: a fifth of the CPU at 256. Replies wait for one commit, so they leave together however the calls came, which is probably why shorter turns did not help.
A woken thread also waited 0.45 ms for a core on average, while the cores were 29% idle. That was read once from `schedstat`, and not traced.

## What else lost

| Option | Result |
|---|---|
| [A standby's orders in one buffer](orders-in-one-buffer.patch) | Encoding them was 0.6% before and 0.7% after. With an earlier form of the packing, the standbys took 31.6, 45.4, 31.7, 50.5 and 37.4 µs a rekey, against 31.7, 45.8, 30.9, 52.7 and 35.2. |
| Packing a page as it is loaded once its keys are only handed over | Many are rewritten as they are read, and must be unpacked again |
| Keeping a copy of the highest serial among a pair's read keys | A standby's searches took 0.3% to 0.4% before, and 0.4% after |
| Folding at 16 MB, not 4 | The fold took 21.1 and 20.7 µs a rekey against 20.5 and 21.3, for 10 to 35 MB more |
| SQLite spilling at 16 MB, not 0.5 | 22.4 and 20.5 against 20.4 and 20.1 |
| [The directory's first 14,336 names in one shard](first-shard-first.patch) | Look-ups went from 1.1% to 0.7%, but 100,000 names no longer fit in 4 MB |

**Wrong guess.** That the fold's cost is the rekeys'. In the first seconds its largest part is the kernel's writing of new pages, probably for the links' reserves, which gain 5 MB a second at each node.

## The other cases

Release builds of 0.5.0 and `749389c6`, alternately, for 2 to 3 s each. These are medians of rekeys a second. **No gap is beyond the noise.** The two that first looked worst, `shielded` and `one-client-2-hops`, were run again and then showed none.

| Case | Runs of each | 0.5.0 | `749389c6` |
|---|---|---|---|
| `batches` | 4 | 608 | 558 |
| `large-keys` | 4 | 19,900 | 19,700 |
| `shielded` | 8 | 30,300 | 30,600 |
| `within-node` | 4 | 14,500 | 14,800 |
| `skip` | 4 | 31,000 | 30,400 |
| `flat-out-4-hops` | 2 | 34,300 | 36,500 |
| `two-clients` | 2 | 1,740 | 1,610 |
| `two-sizes` | 2 | 1,640 | 1,880 |
| `odd-size` | 2 | 1,650 | 1,610 |
| `idempotent` | 2 | 1,700 | 1,610 |
| `one-client-2-hops` | 6 | 862 | 882 |

The cases on Tidewater, those past capacity and `50000-2-hops` were not timed here, nor was `status`, which has no case. Nor was anything compared with 0.4.0.

## What is left

- A standby loads most pages several times: as they are bound, issued and read. Changing only the keys that differ might save 1%.
- With a standby, pages are rewritten after 2,048 lines. More would save [about 4% at a hub](engine-work.md#rates), and lengthen a takeover.
- An audit entry is encoded for its own trail, its sheaf, the recorder's message and the recorder's trail. Together that is about 2%.
