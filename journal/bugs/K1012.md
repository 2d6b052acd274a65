# K1012: a gateway sends one key under two IDs

**Found by** a model testing the fixes to gateways.

**Promise.** No key is [used twice](../../README.md#promises). The manual counts [old bytes under a new ID](../../docs/gateways.md#what-rests-on-the-other-operator) as a breach, and here Keybraid sends them.

**How it showed.** Two Keybraid networks. A pair has had a key, and the gateway restarts with `version_4_ids = true`. The master's call is refused once, and its retry gets a key, which the slave collects. The slave then asks for that ID with its thirteenth digit changed to 4, and gets the same bytes. Our clients always send a token and retry.

**Cause.** It came with the fix of [W990](W990.md). `batch_of` (`crates/site/gateway/src/export.rs`) takes the form from the settings while `Labels` is empty, and `bind_label` reads the stored form only after the peer has said `relayed`. The call then fails, and nothing voids the first ID. The retry sends the same keys in the stored form.

**The same mistake elsewhere.** Read, not run: a pair's first call, if it is retried at a gateway's other machine whose setting differs.

**Fix.** A gateway reads the stored form before its first export, and exports no key that its book has under the other ID.

**Cost.** If the first try did go out in the other form, as from an empty disk, its token gets 503 until `key_lifetime_s` is over.

**The gateway's other machine** asks the other books too, since [K1114](K1114.md). That page has what remains when all of them are lost or silent.

**Tests.** `bugs/cases/k1012_one_key_under_two_ids.py`, and `crates/site/gateway/src/search/stories.rs`.
