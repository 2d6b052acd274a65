# The independent audit

This is a model's audit, not a person's. The model did not read `crates/`, and took no evidence from `drill`, `check` or
`simulate`. [`audit/README.md`](../audit/README.md) lists each promise and how it is checked.

## The problem

The project's checker shares its types, its client and its authors' assumptions with the nodes. A mistake common to both
would pass. So a second client and checker were written in Python, from the brief and the documents alone.

## Results

All runs were on real processes with real syncs, on a 32-core virtual machine that other work kept at a load average of
20 to 110. Every run is listed, apart from trials of `smoke` and of `record`.

| Plan | Commit | Faults | Rekeys | Broken safety promises | Excused | During a stall | Misses |
|---|---|---|---|---|---|---|---|
| `short` | 918a203 | 15 | 336,000 | 0 | 15,790 | 16,196 | 33 |
| `short` | 460f6e6 | 15 | 336,000 | 0 | 15,275 | 12,649 | 0 |
| `short` | dd98e5c | 15 | 336,000 | 0 | 13,746 | 9,010 | 0 |
| `full` | 3a3772f | 20 | 720,000 | 0 | 42,350 | 40,574 | 2 |
| `cold` | 460f6e6 | 3 | 60,000 | 0 | 3,103 | 16 | 8 |
| `cold` | dd98e5c | 3 | 60,000 | 0 | 1,812 | 1 | 0 |
| 6 storms on four nodes | 3a3772f | 228 | 99,000 | 0 | 33,614 | 1 | 165 |
| 6 storms, with links ten times as fast | d61ffed | 248 | 99,000 | 0 | 24,115 | 0 | 73 |
| Four nodes, demand 1.7 times supply | d61ffed | 0 | 12,000 | 0 | 0 | 0 | 4,542 |
| Four nodes, all restored from old disks | 460f6e6 | 2 | 1,000 | 0 | 10 | 0 | 0 |

A storm was a one-off plan with a random kill, lost disk, pause or partition about every 3 s, some 0.15 s apart. The
last row is outside the threat model, and was meant to make the audit fail on a real cluster. It did not, so the
evidence that the checks can fail is the 26 defects planted in each record, all of which were caught.

No key was mismatched, reused, out of order, given to a wrong pair or found in a file, and no running node hung.

## Findings

| Finding | Evidence | State |
|---|---|---|
| A cold pair of nodes whose first request meets a stall can be refused as `peer_unreachable` for up to 10 s, with both nodes up | 6 pairs of nodes in the first `short`, with no fault. `cold` provoked it for 2, until 7 s after the fault. | Fixed in fba3faf. One run of `cold`, unchanged, then had no miss. |
| A stalled relay can be reported as `peer_unreachable`, though the peer answers | 48 refusals in two storms, each while one of the two relays was paused or cut off. The other supplies less than demand, so `shortage` was probably due. | Seen before fba3faf, and not tried since |
| A node that restarts without its witnesses serves nothing, even to a peer that it can reach | 71 `catching_up` refusals in one storm | A stated limit |
| An acknowledged key is lost if its reply is written and not read, and no retry gets through in 3 s | 1 key in `full`: the slave hung up, and then every node was killed twice | A stated limit |
| Acknowledged keys are lost with both nodes' disks | 15 in each `short`, 5 in `full`, 687 in the storms | A stated limit |

The other misses were 3 late rekeys, and shortage refusals. In the overloaded run, the slowest refusal took 5.3 ms. In
the storms, those that were traced fell while one of the two relays was down or just back, which leaves less than demand on the
slow links and no second path for a shielded key.

The excuse for losing both disks allows 10 s between the two losses, which could hide a slow recovery. The losses in the
first `short`, in `full` and in the faster storms were traced. In each, the second disk went within 0.5 s of the first
node's return, or sooner.

**The deadline is only partly audited.** In the last `short`, every rekey without an excuse was served within 200 ms,
except in the 4 s after the excuse for killing every node ran out. The recorder was then stalling for up to 0.7 s as it
remade its connections, so those 9,010 say nothing of the nodes.

**Power cuts are not in these results.** `record` was tried only against a bundle on one machine, with no faults.

## A newcomer's run

The README and the guides were followed from a fresh clone at 6668b7c. The demo passed in 82 s. These were mended:

- Two guides enrolled the same name, so the second failed.
- The audit query used an ID that no reader has, and printed nothing.
- `admin replace` raises `rolled-back`, which the guide put down to a restored snapshot.
- The README's first network put a CA key where `git add` would take it.

`keybraid check` also said `NO eavesdropping alarm` of a history, which cannot show alarms. These were not run:
`cargo test`, `drill crashes`, `bench`, the large searches, the fuzzers, the load plot, `maintenance.sh`, `promtool`, and
installing the package, which was built.
