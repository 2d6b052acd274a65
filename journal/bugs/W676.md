# W676: `audit query --id` finds nothing for a key that came from a peer

**Found by** a model testing gateways.

**What happens.** A peer's key is imported and collected. `audit query --id ID`, with the only ID that the applications know, prints no entry, reports no gap, and exits with 0. So it says that nobody got the key. `--events` cannot be combined with `--id`, `--master` or `--slave`. The only way is to list all `imported` events, search them by hand for `own_id`, and query that, which the manual does not mention. A query by pair lists the pads' IDs, which no application has seen.

**Trigger.** Plain use.

**Promise.** docs/storage.md: "Who got this key, and which relays carried it? Both of a key's nodes record that", and a query finds a key by its ID.

**Cause.** Entries about keys have the pad's ID (crates/site/node/src/key_service/crossing.rs:59-66). The real one is only in an event's details (stand_in.rs:147-152), which a query by ID does not search (crates/keybraid/src/commands/audit/query.rs:39).

**The same mistake elsewhere.** Read, not run: every outward key under `version_4_ids`. `audit verify` (K664).

**Runs.** `bugs/cases/w676_query_finds_no_crossed_key.py`, on release programs of 39c58c8e. `for_a_peers_key` showed it in 2 of 2, and its control held in 1 of 1.

**Fix.** A search for an ID also finds a crossing that gives it as `id` with another `own_id`. The command then searches for that.

**Test.** The script, and W732's. A query by pair still lists the pads' IDs, which `--events imported` translates.
