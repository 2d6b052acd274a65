# W768: in a shortage, `plan --peak` counts retries as demand, and a batch as one key

**Found by** a model doing a bank's daily work.

**What happens.** One pair asks at a steady rate, and is short for part of the hour.

| The pair | Wanted | `plan --peak` plans for |
|---|---|---|
| Retries each refused key, as our clients do | 38 kbit/s | 55 |
| Asks for 64 keys a call, with no retries | 15 kbit/s | 10 |

The second is the unsafe way: an upgrade that is sized by it leaves the shortage.

**Trigger.** A shortage in the busiest hour, which is when one asks which link to upgrade.

**Promise broken.** `docs/history.md`: "Retries are no demand: in a shortage a pair counts at its usual rate" (TRL20).

**Cause.** `crates/site/history/src/sheet.rs:145-147`.

- `calls.min(…)` compares refused *calls* with *keys*, so a refused batch counts as one key.
- `usual` divides all the hour's keys, those from within episodes too, by the time outside them. That whole rate is then added to the keys that the pair did get in the episode. Only the number of refused calls limits this, so retries raise it, to as much as twice the truth.

**The same elsewhere.** `asked_bits` in the report's `hours`, and so the choice of the busiest hour.

**Runs.** Each case 2 of 2. Both controls, with no shortage, held.

**Fix.** An episode records the bits that were refused and those that were served within it. It lacks what the pair's rate outside episodes would have given, less what it got: at least a call's worth a second, and at most what was refused.

**Test.** `a_shortage_lacks_what_was_asked_for_whatever_the_batches_and_retries`, and both scripts.
