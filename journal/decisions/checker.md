# Checking pad from the wire in bounded memory

## The problem

The checker must show that no byte of link key or end-to-end key is used twice, without trusting a node. It runs
inside `simulate` and beside `drill`, over runs of up to 30 million rekeys, so it cannot keep the traffic. Nodes
also resend messages, and a resend looks exactly like a second use of its pad.

## Choices

The options that lost were ruled out by their size, which is worked out here and was not measured.

**Forget what is used up.** Keeping every pad byte with the frame that used it would take over 700 MB for the
key alone in half an hour of Tidewater. Instead a block keeps only its unused ranges, and is dropped when none is
left. A frame that names a used or forgotten range is a violation, unless it is one of that link's recent
frames: the last 30 s, and at least the last 64. A stream is ordered, so what is still unacknowledged after a long
outage is always among its last messages. Memory then follows what the nodes hold, plus what they wasted.

Stream positions would tell a resend more cheaply. They are the sender's own claim, though, and a node that sent
new bytes at an old position would pass.

**Sort for repeats.** Sets of 30 million IDs and digests would need about 1 GB. They are appended to a buffer
instead, spilled to 32 temporary files by hash, and sorted one file at a time at the end. Repeats therefore show
only when the run ends.

**Keep the account apart from the verdict.** `Holdings`, `Discard` and `Finished` are a node's word about key that it
dropped. They move bits between `in_pools` and `wasted`, but dropped bytes still count as unused, so a wrong list
can neither cause nor hide a violation.

**A prompt refusal is one within 200 ms.** The 10 ms target is counted apart, as `over_10_ms`. One threshold for
both would make a slow refusal look the same as the refusal of a pair that should have been served.

**A history's outcomes are checked against its waits.** `check` once took a row's word that it was `served`, and passed
one that had waited 900 ms. It now refuses such a file. To reclassify the row would hide that its writer is broken.

## Measured

In the development profile, on a shared and busy 32-core machine:

| Run | Result |
|---|---|
| `keybraid check` on 30 million rekeys of 3,000 pairs, from a pipe | 24 s of CPU, 113 MB |
| `keybraid simulate steady --duration 100 --head-start 20` under `perf` | 306 of 2,804 samples in the checker, 11% |
