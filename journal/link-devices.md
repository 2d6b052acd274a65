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
