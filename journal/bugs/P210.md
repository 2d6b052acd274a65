# P210: greedy pairs took a modest far pair's keys

**Found by** the run of [W210](W210.md).

**How it showed.** Pairs that asked for a tenth of their share were served 56% of the time at 150 ms, and 73% at 60 ms.

**Cause.** A modest pair orders on a claim of its own, but a far call cannot wait for that. The keys that were bound ahead for it went to whoever called first.

**Fix.** While the stock is rationed, greedy pairs leave what modest ones take in a second, and a tenth of a second of all that is served. The size with the least to bind is bound first.
Without that, the usual size took every lot, and pairs with larger keys got next to none.

**Test.** `scenarios/far_shortage.rs`.
