# T1354: the search gives a recovered slave too little reading to move on from a key

**Found by** the fault search, in seed 12094827910882, which is within the fault budget.

**How it showed.** A slave reads a key under a token at 2.8 s. Its site is down from 10.6 to 19.0 s, and the slave stays at its recovery node. The site still stores the key at 118.5 s.

**Cause.** The site first names the key to that node as a [stray](../../crates/site/core/src/stock/ledger/strays.rs) at 24.1 s. The slave's next new key is at 34.5 s and its last at 88.7 s, which is under a minute.
The search gives 30 s more of reading to a slave that an operator has moved, but gave none to one that its recovery node had taken over.

**Fix.** It now gives both the same. The key is still demanded off every disk after that, and in this seed it has gone. So the product was not at fault.

**Tests.** The seed, and the plant `KeepStrays`, which the search must still catch, in `crates/lab/sim/tests/search.rs`.
