# A cheaper release build

**Problem.** The README's first command waits for a release build, which took 22 to 29 minutes of CPU at 0.2.0 and a third more once this release's features were in. The goal was half of 0.2.0's.

| Profile | Build's CPU (s) | Thin LTO beside it | Speed |
|---|---|---|---|
| No LTO, one codegen unit, five cold crates at `opt-level = 1` | 1,027 | 1,579 | No loss shown |
| That at `opt-level = 2`, with ten crates lower, the cryptography, the allocator and SQLite among them | 858; 1,014 | 1,860; 1,710 | No loss shown, but handshakes were not timed |
| That with only five cold crates lower, and `keybraid` at 0 | 1,540 | 3,179, on a slow host | See below |

The first two are in [the comparison with 0.2.0](../measurements/beside-0.2.0.md#a-cheaper-build). The third ran four times, in turn with thin LTO, on 32 cores:

| | Thin LTO | The third |
|---|---|---|
| `bench four-cores --duration 6`, rekeys/s | 17,030; 16,522; 17,050; 16,552 | 17,209; 15,861; 18,515; 17,103 |
| `bench large-keys --duration 3` | 15,492; 14,674; 16,814; 16,257 | 14,966; 14,810; 15,807; 15,888 |
| `search --seeds 200`, CPU (s) | 82 to 86 | 86 to 89 |
| The link simulator's cores, in `large-keys` | 0.48 | **0.97** |

**Chosen:** the third, with `keybraid` at `opt-level = 1`. The guess that nothing hot is compiled in that crate was wrong, as the link simulator shows.
The cryptography and the allocator stay optimised, since calls do wait for them. The package keeps `opt-level = 3` and fat LTO for every crate.
