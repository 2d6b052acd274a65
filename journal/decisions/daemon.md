# Driving the core

## Problem

Tidewater puts 60 nodes on two cores, each with about 100 requests a second, so nearly every event wakes a sleeping
process with cold caches. The same daemon must also serve 50,000 requests a second on four cores. A sync may take 10 ms,
and must not hold up frames or replies.

## Design

One task owns the core. Each turn it takes everything that has arrived, polls once and hands out the work. Syncs run on a
thread of their own. A node whose links are too slow to supply more than one thread can serve gets a single-threaded
runtime, where passing a request to the core and back costs no system call. A node with fast links gets up to four
threads for TLS and HTTP.

The daemon sets no timer for a request. The hard deadline is read off the oldest entry of an ordered map, and the
engine's one timer is moved only when it must come earlier.

## What was tried

All figures are from a 32-core virtual machine on which other work kept 15 to 30 cores busy. Differences under about 10%
are noise, and waits could not be compared at all.

| Tidewater at 3,000 rekeys/s, nodes only | Cores | System calls per rekey | Context switches per rekey |
|---|---|---|---|
| Each key bound at both ends on request | 2.8 | 27 | 15 |
| Keys bound ahead, data in memory | 1.4 | 16 | 5 |

In the second case the kernel took 36% of the time, the core 10%, tokio 9%, the allocator 9%, TLS 7%, HTTP 5% and the
daemon's own code 3%. No function outside the kernel took over 3.5%.

| Change | Result | Kept |
|---|---|---|
| Look up applications by hash, not by binary search | The search and its comparisons had taken about 3% | Yes |
| mimalloc | 1.32 cores against 1.45, but the median node grew from 20 to 35 MB | No: over the memory target |
| mimalloc without huge pages | 1.31 and 1.36 cores against 1.12 and 1.26 | Not then. [A quiet machine](../measurements/node-cost.md) reversed this |
| Fat LTO with one codegen unit | 1.45 cores against 1.46, and a much slower build | No |
| Stop hyper from reading during a request, which allocates a new buffer | 34 and 34 µs a request against 34 and 32 | No |
| `SCHED_BATCH` on two cores | Longest wait 152 and 421 ms against 669 and 461 | Not in the node: it is inherited, so whoever starts many nodes can set it |

With fast links and 256 clients in a closed loop, a node spent about 36 µs a request, whether on one thread or four. One
thread reached 22,000 rekeys/s and four reached 43,000, using 1.6 cores.

## Connecting ahead

In a network of up to 100 nodes, every node holds a connection to every other, so that [no first request waits for a
handshake](../measurements/node-cost.md#a-cold-start). On Tidewater that adds about 0.5 MB to a node. A larger network dials on demand: a node
there talks to few of the others, and cannot tell which beforehand.

## Finding dead connections

After a power cut or a partition TCP backs off for minutes, so a peer that is back goes unnoticed. Pings would add
traffic to every connection, and would drop a paused peer that is about to resume. `TCP_USER_TIMEOUT` of 1 s costs
nothing: the kernel fails a connection whose data is not acknowledged, and the node dials until it is answered.

With every packet between four nodes silently dropped for 3, 8 and 20 s, keys were served again 951, 137 and 232 ms after
the network healed.

## The directory

Every node must know where each application is. The directory is JSON Lines, so it is parsed a line at a time and a
mistake has a line number. A node keeps the names in one string, a small record for each, and only the restrictions that
touch it.

With 1,000 nodes, 2,200 links and 100,000 names, a node answered its health check 52 to 58 ms after it was started, with
4 MB of private memory. That was measured with the sorted index, which takes about 0.5 MB less than the hash table.

## Finer rules

[The manual](../../docs/architecture.md) of release 0.5.0 leaves these out.

| Part | Job |
|---|---|
| [`key_service`](../../crates/site/node/src/key_service) | Decides who may ask for what. It knows no HTTP. |
| [`api`](../../crates/site/node/src/api) | One adapter for each interface: ETSI 014, SKIP, administration and monitoring |
| [`peers`](../../crates/site/node/src/peers) | Keeps connections to other machines |
| [`timings`](../../crates/site/node/src/timings.rs), [`doctor`](../../crates/site/node/src/doctor) | Time the running machine, and test an idle one, for the [diagnosis](../../docs/diagnosis.md) |
| [`reconfigure`](../../crates/site/node/src/reconfigure.rs), [`catch_up`](../../crates/site/node/src/catch_up.rs) | Put a [signed change](../../docs/operations.md#how-a-change-spreads) in force, and fetch missed ones from other nodes as [`spread`](../../crates/site/config/src/spread) decides |

Requests wait in one [queue](../../crates/site/https/src/line.rs), which is fair between callers. A few leave it each time that the engine has caught up, so peers and replies never wait behind new requests.
Its length says [what to refuse](../../docs/api.md#past-capacity). Handshakes have [threads of their own](../../crates/site/https/src/door.rs).
