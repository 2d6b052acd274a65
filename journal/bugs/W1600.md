# W1600: a gateway drops optional extensions

**Found by** a model reading ETSI GS QKD 020 against the manual.

**Promise broken.** A key manager that does not know an `extension_optional` "shall pass on" that extension without change.

**Fix.** A peer's go in the key's row, and reach the slave in `key_extension`, each value as it was written. So does a key's own `extension`. A master's go to the peer if their names have the standard's form, since one peer refuses any other. A ready key serves only a call with the same ones.

**Cost.** Over 2 KiB for a key now gets 400, which bounds what a peer can have stored. A peer's are dropped until `finalise`, since a book of release 0.4.0 would lose them. Those of acknowledgements, which the standard only recommends passing on, are still dropped.

**Tests.** `crates/keybraid/tests/processes/gateway/extensions.rs`. Every key of the search's stranger has one.
