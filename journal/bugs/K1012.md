# K1012: a gateway sends one key under two IDs

**Known issue.** If `version_4_ids` differs from the form that a pair has had, the first call with an `Idempotency-Key` after each start of the gateway sends its keys under both forms. The slave can collect the same bytes twice, with no mark.

**Found by** a model testing the fixes to gateways.

**Promise.** No key is [used twice](../../README.md#promises). The manual counts [old bytes under a new ID](../../docs/gateways.md#what-rests-on-the-other-operator) as a breach, and here Keybraid sends them.

**How it showed.** Two Keybraid networks. A pair has had a key, and the gateway restarts with `version_4_ids = true`. The master's call is refused once, and its retry gets a key, which the slave collects. The slave then asks for that ID with its thirteenth digit changed to 4, and gets the same bytes. Our clients always send a token and retry.

**Cause.** It came with the fix of [W990](W990.md). `batch_of` (`crates/site/gateway/src/export.rs`) takes the form from the settings while `Labels` is empty, and `bind_label` reads the stored form only after the peer has said `relayed`. The call then fails, and nothing voids the first ID. The retry sends the same keys in the stored form.

**The same mistake elsewhere.** Read, not run: a pair's first call, if it is retried at a gateway's other machine whose setting differs.

**Fix to try.** Read the stored form before the first export of a run. Also refuse to export a key that a book has under its other ID.

**Test.** `bugs/cases/k1012_one_key_under_two_ids.py`.
