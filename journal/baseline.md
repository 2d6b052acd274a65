# Baseline

Commit `f181e46` is the baseline: the first at which the full `steady` drill was seen to pass on 8 cores, and
`keybraid demo` with it. It binds each key at both nodes on request, which takes a round trip and syncs.

```sh
cargo build --release -p keybraid
taskset -c 24-31 target/release/keybraid drill steady --json
```

The machine was a 32-core AMD EPYC virtual machine with ext4 on a virtual disk. It was shared: builds and other
clusters kept 23 more cores busy and used the same disk. The drill ran at `nice -n -15`. The tail of the waits
therefore says as much about the neighbours as about Keybraid.

| `steady`, 300 s after a 60 s head start | |
|---|---|
| Rekeys | 900,000 asked and served; no miss, no violation, no single-path key |
| Wait, p50 / p99 / p99.9 / longest | 2.9 / 24 / 77 / 149 ms, of which the generator's timer is 0.8 ms at p50 |
| First rekeys, p50 / longest | 34 / 149 ms |
| Link bits burnt per 256-bit key | 769, from the nodes' counters, stock still held included |
| CPU | nodes 2.70 cores (0.9 ms a rekey; the busiest 0.17), link simulator 0.02, generator and checker 0.28 |
| Memory | median node 25 MB, largest 36 MB; link simulator 21 MB; generator and checker 169 MB |
| Disk | all nodes together grew from 92 to 348 MB |
| Ready | 0.7 s, issuing 6,000 certificates included |

The demo took 83 s on the same 8 cores, and served all its 180,000 rekeys.

## What did not hold

- An earlier run, at `8ac17ed` and at normal priority, missed 56,328 rekeys (6.3%). Other work was running on its
  cores (the load average passed 60), and the generator itself was over 20 ms late on 15,011 rekeys. A disk that
  stalls makes this design refuse keys, since every rekey waits for syncs at both ends.
- On 2 cores the baseline is saturated: 31,952 of 45,000 rekeys were missed in 15 s, with a median wait of 261 ms.

## Where the CPU went

At `8ac17ed`, a rekey cost 2.0 syncs, 4.5 messages between nodes, about 33 system calls and 18 context switches.
The kernel had 56% of the nodes' time: `fdatasync` 16%, `epoll_wait` 12% and `writev` 12%. No function of Keybraid's
own had 1%. So the way to 2 cores is fewer wake-ups and syncs, not faster code.
