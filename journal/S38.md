# S38. Keys that a retired node had never issued kept its slaves' nodes from leaving

- **Found by** a model testing the fixes to `admin`. It came from [L12](L12.md)'s fix.
- **How it showed.** After a master's node was retired with every key collected, `replace` of the slave's node was refused for "the only copy of up to 12 keys".
- **Cause.** A slave's node cannot tell issued keys from the ready stock, and holds both for ten minutes and a key lifetime.
- **Fix.** `admin` asks a node that it retires whether any key of its is unfinished, and records the answer in the inventory. What is left of the stock of a node that had none does not count.
- **What stays.** If any node was retired while silent, `--offline` or with uncollected keys, every retired node's stock counts until it expires. `move` still advises keeping such a node.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `only_keys_that_a_retired_node_had_issued_keep_their_slaves_node`.
