# P4080: links that are only low start a ration, and so make a shortage

**Found by** a model tracing why [P6](P6.md)'s script missed 2,720 rekeys under one tuning value, in the simulator.

**How it showed.** After every node of Tidewater restarts, its busiest links hold about half a second of key for ten seconds, and detours serve every call. On most seeds, refusals then began and went on, with supply at 1.28 times demand. P6's own seed only happened to escape. With the restart at 0.5 s, after a head start of 3 s:

| Missed, of 42,000 | Seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| `bc15efe4` | 2,445 | 0 | 390 | 3,913 | 1 | 717 | 3,655 | 1,863 |
| `17320b8a` | 5,290 | 0 | 516 | 6,291 | 1,691 | 3,139 | 6,300 | 5,580 |
| That, with no key set aside for stocks that get little | 3,775 | 0 | 366 | 4,987 | 528 | 1,180 | | |
| Nor for critical stocks that may start | 1,668 | 0 | 154 | 2,785 | 0 | 258 | | |
| With the fix on every link | 0 | 0 | 0 | 26 | 0 | 0 | 32 | 0 |
| As it is, with the exceptions below | 0 | | | 47 | | 0 | 259 | 0 |

**Cause.** A link began to ration whenever its troughs were under 0.25 s, whether or not anyone was being refused. A ration sets key aside, which lowers the troughs, which tightens the ration. It also ends detours on credit. `17320b8a` raised what is set aside from 0.5 s to 1.1 s, which grew faster than the surplus could fill it. `light_share` only redrew the seed.

**Fix.** A link that carries normal stocks starts no ration until the stocks that book on it say that a tenth of what they are asked for is being refused. With a fiftieth, one seed of four still collapsed.

Links with no normal stocks are left as they were. Applying the rule to them gained nothing that was measured: in [P2797](P2797.md)'s test the worst flow had a mean of 40% over eight seeds, against 38%. But it redrew that test's own seed to 34%, where it needs 35%. Two of those eight seeds miss that limit either way.

So are links that have lately carried keys at any price, as after a lost disk. Keys that are sent again report no refusals, and kept a link so low that a large call never booked on it. The fix at first overlooked that, and failed [S76](S76.md)'s test of a site on a thin link.

**Cost.** In a true shortage the ration starts about 3 s later, and until then only the floors tell greedy stocks from modest ones.

**Test.** `links_that_are_low_but_refuse_nobody_start_no_ration`, in `crates/lab/sim/tests/scenarios/thin_supply.rs`. Its scenario is seed 7 above, and it allows 420. It was seen to fail with this fix and `17320b8a` both taken out. `a_dry_link_rations_only_once_its_stocks_are_refused` is in `crates/site/core/src/policy/strain/tests.rs`, and was not run without the fix.
