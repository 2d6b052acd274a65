# W732: `audit query` finds nothing for a key that is in the trail, and exits with 0

**Found by** a model testing storage.

**What happens.**
1. Alice collects a key from a peer's network. `audit query --id`, with the ID that she used, prints nothing and exits with 0. So the answer to "who got this key?" is nobody.
2. A master names its slave `zoë` in decomposed Unicode, and is served. `audit query --slave` with that same text prints nothing and exits with 0. If the name was enrolled decomposed, the usual spelling finds nothing.

**Trigger.** Plain use.

**Promises broken.** `docs/storage.md#query`: a query finds a key by ID or pair (TRL9), and reports whatever could hide a match (TRL10). `docs/files.md#limits`: two spellings are one name.

**Cause.**
1. The nodes' entries have the ID of the key's pad. Only the `imported` event has the applications' ID (`gateway/src/import.rs:89`), and `--id` neither searches events nor can be given with `--events` (`crates/keybraid/src/commands/audit/query.rs`; `store/src/audit/search.rs`, `wants_key`).
2. `Query::filters` passes the text on as typed, and `wants_key` and `needle` compare bytes.

**The same elsewhere (by reading).** With `version_4_ids`, our own masters' IDs differ by a digit from the trail's, so no key across that gateway is found. Only a comment in `gateway/src/settings.rs` says so.

**Runs.** Each function showed in 2 of 2. Both controls held.

**Fix.** Names are compared in their normal form. For the ID, see [W676](W676.md).

**Test.** `a_name_is_found_in_either_spelling`, and the script.
