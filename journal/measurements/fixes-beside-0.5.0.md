# The fixes beside 0.5.0

Release builds of `3fa2b11f` (0.5.0) and `df0a9952` (new) ran alternately, the older first, three times each and with no warm-up, on an otherwise idle 32-core AMD EPYC virtual machine with ext4. Later commits are not measured.

```sh
cargo build --quiet --locked --release --bin keybraid
bash journal/measurements/figures.sh steady takeovers overload
```

No run was starved. Over runs of 173 s, the CPUs' wait for their host's (`vcpu_wait_s`) was 0.66, 0.46 and 0.32 s for 0.5.0, and 0.33, 0.50 and 0.89 s for the new build.
Each build is driven by its own load generator and client library, so client changes count too. Cells have a build's runs in order. The verdict sets the new median beside the range of 0.5.0.

| Case | Figure | 0.5.0 | New | Verdict |
|---|---|---|---|---|
| Steady | Missed, of 90,000 | 0, 0, 0 | 0, 0, 0 | Same |
| | Median wait, ms | 4.58, 3.87, 3.58 | 3.41, 3.44, 4.26 | Lower, but the ranges overlap |
| | p99.9, ms | 17.7, 20.8, 10.0 | 7.9, 8.7, 12.4 | Lower, but the ranges overlap |
| | Nodes' cores | 5.08, 4.57, 4.29 | 4.15, 4.23, 4.82 | Lower, but the ranges overlap |
| 12 takeovers | Missed, of 135,000 | 0, 0, 0 | 0, 0, **8** | **Worse in one run** |
| | Median wait, ms | 7.05, 5.74, 5.07 | 5.66, 5.68, 6.09 | Within |
| | p99, ms | 34.0, 21.3, 17.7 | 31.5, 29.3, 36.6 | Within |
| | p99.9, ms | 68.1, 50.4, 44.7 | 69.8, 61.5, 109.8 | **Higher**, but the ranges overlap |
| | Longest, ms | 174, 130, 123 | 120, 118, 230 | Mixed |
| | Nodes' cores | 7.47, 6.63, 6.35 | 6.74, 6.75, 6.91 | Within |
| Overload | Capacity, rekeys a second | 13,204; 16,775; 17,894 | 16,949; 18,118; 16,602 | Within |
| | Served in time, of that | 86%, 54%, 50% | 70%, 67%, 59% | Within |
| | Served a second, whole run | 8,922; 8,552; 8,779 | 10,025; 10,358; 8,903 | Better |
| | Slow calls | 0, 0, 0 | 0, 0, 0 | Same |
| | Critical rekeys refused | 0, 0, 0 | 0, 0, **9** | **Worse in one run** |
| That with standbys | Capacity | 11,602; 16,583; 16,977 | 15,656; 16,435; 15,036 | Within |
| | Served in time, of that | 82%, 34%, 32% | 50%, 40%, 49% | Within |
| | Served a second, whole run | 7,627; 6,620; 6,706 | 6,908; 7,046; 6,567 | Within |
| | p99, ms | 308, 283, 276 | 233, 184, 164 | Better |
| | Slow calls | 10,579; 12,890; 12,374 | 15,048; 11,527; 11,384 | Within |
| | Critical rekeys refused | **77**, 0, 0 | 0, 0, 0 | Better in one run |
| Reconnect | Capacity | 17,855; 17,138; 18,853 | 18,207; 18,396; 16,592 | Within |
| | Hangs reported | 2,812; 3,316; 3,775 | 0, 0, 0 | Better |
| | Missed, of 120,000 | 5,839; 6,710; 6,570 | 5,332; 4,568; 4,868 | Fewer |
| | Failed | 3,316; 3,901; 4,136 | 5,100; 4,291; 4,740 | **More** |
| | Refused | 562, 608, 113 | 0, 0, 0 | Fewer |
| | Longest wait, ms | 2,082; 2,170; 2,095 | 1,000; 1,000; 1,000 | Lower |

The hangs of 0.5.0 were the only violations. In `reconnect` the new build has none, but more rekeys fail. Its longest wait is exactly 1,000 ms, the time after which a rekey is given up. See [S2415](../bugs/S2415.md).
The first run of 0.5.0 measured a low capacity in both overload cases, so it was offered less, which lifts its shares.
