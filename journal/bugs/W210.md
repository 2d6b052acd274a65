# W210: a far stock in a shortage said `warming_up`

**Found by** an independent test, in the simulator: two cities 150 ms apart, whose trunks made 58% of what 110 pairs asked for.

**How it showed.** Of 16,745 refusals in 200 s, 12,198 said `warming_up`, 239 `peer_unreachable` and 30 `overloaded`. The median took 190 ms, so a pair that asks more than five times a second fell ever further behind.

**Cause.** A far stock orders ahead, so in a shortage some key is always on its way. Each call waited for it, though it could not come in time, and routing was never asked on the call's behalf.

**Fix.** A stock that is over 47 ms away is rationed from when a call goes without while routing has too little, until that has had enough for a second. A call that the bound keys do not cover then gets `shortage` at once.

| In that run | Missed | Median refusal | The trunks' key that was delivered |
|---|---|---|---|
| Before | 15,422 | 190 ms | |
| Rationed only once routing has refused a call | 692 | 0.2 ms | 96% |
| Also once a call's time runs out (kept) | 137, all cold | 0.2 ms | 97% |

It served 2% fewer keys at 150 ms, and 4% more at 60 ms. See also [P210](P210.md).

**Test.** `scenarios/far_shortage.rs`.
