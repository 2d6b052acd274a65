# Less work for a hub's engine

**Problem.** One thread runs a node's core. In `bench hub` it was 45% of the hub's CPU, so eight cores served under twice what two did. The target is three times, and the aim 100,000 rekeys a second on 16.
A read key was also to take under 400 bytes.

**Outcome.** The engine does about 30% less for each rekey. Eight cores now serve 26,000 rekeys a second, where they missed 7% to 19% of them, and about 29,000 past capacity, where they fell to 19,000. **Three times is missed**, and [shards](shards.md) are still not built.

## The roofline

| For one rekey at the hub | µs | Rekeys a second |
|---|---|---|
| The engine at `9f06c6ed`: 45% of 101 to 111 | 46 to 50 | 20,000 to 22,000, as measured |
| The engine now: 37% of 86 to 90, past capacity | about 33 | 30,000, as measured |
| Three times two cores needs | under 22 | 45,000 |
| The aim needs | 10 | 100,000 |

The shares are from profiles on a busy host, and the times from a quiet one. So the engine is probably still the cap, but no run has shown its thread full.
One machine cannot show much more. At 30,000 the 32 far sites and the standby took 15 cores and the generator 3.4, of the 24 that the hub left. A far site spends five times what the hub does on a rekey, since each of its turns has one call.

## What each change gains

Profiles of the hub (`perf record -e cpu-clock --call-graph dwarf`), of about 15,000 samples each, on a host that was saturated by builds. There is **one** for each column, at 12,000 to 15,000 rekeys a second, before any key had ended.
Figures are in hundredths of the first engine, taking the hub's work outside the engine as unchanged. The last column has the [commit order](commit-order.md) too.

| Change | Before | First five | With the sixth |
|---|---|---|---|
| A reading that the destination reports goes straight to the log, with no second deed. Word of a collection waits for that of the reading. | 14.1 | 3.5 | |
| No index for an audit entry that waits only for a standby | 5.8 | under 1 | |
| A pair's quota in one table, with its rare sets boxed | 7.7 | 5.0 | |
| A voucher by one HMAC | 2.6 | 1.5 | |
| No owner is told for a key that was handed over | 1.6 | 1.2 | |
| Hash tables and queues for facts, waiting calls and audit entries | 3.9 for facts | | about 2 |
| A standby's commit encoded from references, in the second column | 3.3 | 3.5: **no gain shown** | |
| **The engine** | **100** | **77** | **70** |

Audit entries on their way to a recorder were about 14% of the engines in plain `four-cores`. Their new queue was not timed there.

**The second deed.** It told a recorder that a key between two nodes had been read. Only a source that has lost its disk uses that, and its destination lists the same as it sends the key back. So the source now counts a restored key by its own stage, and not by its deed's.

## Rates

A quiet 32-core AMD EPYC virtual machine, with files in memory and 6,400 pairs. Builds alternated, for 7 s each, so **no key had ended**, and a run of 90 s would give less: endings added about a sixth to the engine's profile. Every key was checked, and none was wrong.
The new build had the commit order too, and six threads in place of four. Its first run waited 53 s for the host's cores, its others 8 and 12, and the old build's 1.

| Cores, and offered | `9f06c6ed`: served in time | p99, ms | Now: served in time | p99, ms |
|---|---|---|---|---|
| 2, 14,000 | 14,003; 13,870; 14,003 | 53; 104; 65 | 14,003 each time | 40; 45; 41 |
| 8, 26,000 | 21,771; 21,102; 24,254 | 181; 510; 197 | 25,969; 26,001; 26,002 | 133; 55; 50 |
| 8, 38,000 | 19,178; 20,129; 18,264 | 723 to 1,075 | **14,404**; 28,799; 29,621 | about 1,100 |

Two cores were not pushed to their limit, so the ratio is 2.1 at most.

| Tried at 38,000, and not kept | Served in time | The hub's µs for each | Why not |
|---|---|---|---|
| Neither | 14,404; 28,799; 29,621 | 174; 90; 86 | |
| A thread for the engine (`Handle::block_on` in `spawn_blocking`) | 22,217; 29,929; 30,422 | 115; 93; 89 | 3% more rekeys for 3% more CPU each, which is within the noise |
| `LINES_KEPT` of 65,536, so that pages are rewritten less often | 28,793; 30,474; 30,442 | 87; 85; 80 | A takeover would load eight times the lines, and that was not timed |

Six threads were not compared with four, so four remain.

**Wrong guesses.** Instructions were expected to be the cost, and sealing the largest part. All hashing was 4.5%. What is left is first touches of cold memory: the key, its pair, its token, its stock and its fairness entry, with no function but `memmove` above 2.5%.
Moving sealing and encoding to other threads could take about a tenth, so it was not built.

## Memory

`drill --standbys --idempotent` on two sites, at 3,000 rekeys a second from 550 pairs at two rates, so that about 190,000 read keys are held. Figures are anonymous resident memory, from one run each.

| Bytes for each key | Before | Now |
|---|---|---|
| The source's active machine, after 150 s | 820 | 570 |
| Its standby | 700 | 440 |
| The destination's standby | 370 | 350 |
| The destination's active machine, which was also the recorder | 980 | 970: **no gain** |
| The hub's recorder, at 6,000 a second, from its growth between 10 and 60 s | 610 | 420 |

The first four count all that a machine had gained since the load began, buffers and link reserves too. **Only the destination's standby is under 400.**
A recorder's facts share the stamp of the message that brought them, which probably explains why only a hub's gains. That was not checked.

After 150 s the active machines still gained 0.1 to 0.2 MB a second, to the end of runs of 10 minutes before and 5.5 now, and relays that hold no keys 0.04. The links' reserves were filling throughout, but the growth was not traced to them. **No run lasted an hour.**

The first minute hid much of a source's cost. Two minutes in, it took 50 MB more, as its 256 tables of tokens doubled to be rid of the slots that finished tokens had left. Those are now rebuilt at the same size, and the step has gone.
A token's entry has gone from 96 bytes to 48, and a recorder's fact is one allocation.
