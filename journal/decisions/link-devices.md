# Drawing from devices that disagree

## Problem

ETSI 014 has no "give me what you have". A request for too much fails, with a code that differs from one
device to the next, and the status that should prevent it may be wrong. Any key left to overflow a device
counts against the share of the bound.

## Options

| Option | Outcome |
|---|---|
| Read the status, then ask for what it shows | Two requests a draw. Kept for real devices. |
| Predict the store from the link's rate | Rejected on paper: the rate wanders, so it leaves key behind or is refused. |
| An optional extension that makes `number` and `size` upper limits | One request a draw. Used when the status offers it, as the simulator's does. |
| Give meanings to error codes | Rejected: a shortage is 400, 404, 503 or a short 200. Any refusal halves the batch instead. |

The simulator keeps no timer and no bits for a link. Its store is a count that catches up when it is looked
at, and bits are drawn from the operating system as they leave.

One link for 20 s, drawn once a second, in a release build on a busy AMD EPYC:

| Link | Key taken | CPU of both ends' clients | CPU of the simulator |
|---|---|---|---|
| 40 kbit/s | 100.0% | 0.06% | 0.17% |
| 40 kbit/s, awkward mode | 98.6% | 0.97% | 1.08% |
| 100 Mbit/s | 99.2% | 6.8% | 7.5% |

The awkward store fills in 0.64 s, so a draw each second could take at most 64%. The client therefore
drains a small store between the core's draws.

## A key manager that we did not write

Two instances of `qkd_kme_server` (github.com/thomasarmel/qkd_kme_server, commit 4d53a3d) ran unmodified on
loopback, with RSA certificates from a separate CA and 128,000 shared random bytes. Two nodes used them as
their one link, with no limits overridden.

- `keybraid up` was ready in 1.7 s, and 200 of 200 rekeys gave both applications the same key.
- The nodes emptied it: 6.4 kB went to those keys, 0.5 kB was in stock and 120.9 kB in the link's pool.
- Once it was empty, the leader logged its 404 and raised `no-key`.

The first trial, with the device client alone, got only 10 keys a draw. This key manager reports
`stored_key_count` and `max_key_count` as 10 while it holds 4,000, which looks like a truthful, full store.
A full store is now not taken at its word, and a draw goes on until it is refused.

## Remembering what was taken

The first release kept the first 64 IDs of each of the last 64 blocks. A device that served the last 8 keys of a
100-key reply again had them used as pad twice, and one repeated key cost the whole block.

| Option | Outcome |
|---|---|
| Every ID for ever | Rejected on paper: 156 IDs a second is 108 MB a day for each link. |
| A fixed count | Rejected: enough for a large store is megabytes on every link, and most need a few kB. |
| A digest of the key, which would catch a new ID too | Rejected: it is computed from key, and would stay on disk long after the key. |
| A Bloom filter | Rejected: false positives cost key, and a filter is rewritten whole or not at all. |
| Sorted generations of 16,384 eight-byte fingerprints, kept until later ones cover the store | Chosen. A set with a queue beside it would take about three times the memory. |

A record for each block would be thousands of tiny records on a link that draws one key at a time, so small blocks
rewrite one page until it holds 32 IDs. The store's size is the largest ever claimed, since a status can fail just when
the device has crashed and is about to repeat itself. Retiring a link used to erase its record, although retiring and
adding again is how its devices' settings are changed. It is now kept.

## Late, slow and GET-only devices

A refused `dec_keys` used to mean "too many at once". It can also mean "not yet", and the two look alike. Remembering
the size that finally worked would ratchet a late device down to one key a request, so a fetch now halves, waits, and
doubles again. In the same way a GET that succeeds just after a refused POST proves little, because key may have arrived
between them; it takes two in a row, and POST is tried again each minute.

A slow far end had a second fault behind the time limit. The leader sent a seed every second and keeps three secrets, so
a seed that took 7 s to fetch was always gone when it arrived. Unanswered seeds now back off.

## Several links between two nodes

| Option | Outcome |
|---|---|
| Parallel edges in the topology | Rejected on paper: paths, reports, alarms and stored records all name a link by its ends, and two edges between the same nodes are no second path against a relay. |
| Blocks that mix the devices' keys | Rejected: one dead far end would spoil every block. |
| Each block from one device, named by a number that both ends share | Chosen. Routing sees one link. |

## Fast links

A link drew at most 1 MiB, at most every 100 ms, and only when something else woke it. That is 84 Mbit/s at best. The
pause is now at most the time in which the link makes half a draw, with a timer of its own where that is under a tick.

That was half of it. With 256 clients asking for 8,192-bit keys over two paths of 200 Mbit/s links, in three alternating
runs of 15 s on a quiet 32-core machine:

| Commit | Mbit/s of key on each link | Median wait | Refused |
|---|---|---|---|
| `57f07a3` | 69 to 82 | 9 to 11 ms | 6% to 18% |
| `8f83527`: draws keep up, and secrets are wiped in blocks | 114 to 123 | 9 ms | None |
| `44d9c88`: lots keep up too | 184 to 190 | 5 ms | None |

After the first fix the engine looked like the limit, but was only about half busy, much of that in going over requests
that waited. Lots shipped ahead were spaced 10 ms apart and hold at most 128 KiB, so above about 10 MB/s every request
waited for a shipment of its own. The spacing now shrinks with demand.

What is left looks like CPU: each end node keeps 3.4 of its 4 threads' cores busy. With batches of 64 keys, on a development
build, the links' whole rate was used. A fixed load of 45,000 single keys a second from 1,000 pairs, with each end node
pinned to 4 cores, is more than the nodes serve, and its queue grows until nearly every rekey is late. So the benchmark's case is a
closed loop.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/devices.md) leaves out.

- A small store at either end: both empty theirs as often as every 20 ms. While keys are late for a smaller far store, more follow at the link's nominal rate. If that overruns the store, it stops for five minutes, and twice as long each time.
- A far end that has dropped keys, and answers any 4xx but 408 or 429 for them. A 401 or 403 counts unless its status gets the same. The near end's backlog is thrown away: 8 s of the link's rate, and eight times more each time the next block is lacking too. Each try takes 2.5 s, and each flush at most 2 s or a quarter of the time so far.

A dry link raises [`no-key`](../../docs/monitoring.md#answering-an-alarm), and after 15 s the log quotes the device's refusal. If the status counts the store truly, a backlog there does not delay the alarm. A count that is refreshed only now and then delays it by up to two refreshes.

When a device leaves a link, the link gets a new `generation` in the map. Each node then erases what it holds of the link's pad
and secrets, and of the unissued key that crossed it. One that was down does so when it hears. Keys that were issued stay, and relays that have yet to hear carry nothing over that link for a node that has.
