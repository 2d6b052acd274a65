# S38. Keys that a retired node had never issued kept its slaves' nodes from leaving

- **Found by** a model testing the fixes to `admin`. It came from [L12](L12.md)'s fix.
- **How it showed.** After a master's node was retired with every key collected, `replace` of the slave's node was refused for "the only copy of up to 12 keys".
- **Cause.** A slave's node cannot tell issued keys from the ready stock, and holds both for ten minutes and a key lifetime.
- **Fix.** `admin` asks a node that it retires whether any key of its is unfinished, and records the answer in the inventory. What is left of the stock of a node that had none does not count. That is decided for each retired node by itself.
- **No fix is possible** for the stock of a node that retired while silent, `--offline` or with uncollected keys. Only that node knew which keys it had issued last, so any of them may be waiting, and they count until they expire. `move` reports such a stock in any case, as advice that errs towards keeping a node.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `only_keys_that_a_retired_node_had_issued_keep_their_slaves_node`. In `last_copies.rs`: `a_node_that_retired_in_silence_keeps_only_the_nodes_that_hold_its_keys`.
