

**Fix.** Masks have no holders ([wrapped keys](../decisions/wrapped-keys.md)). A recorder can retire at any time, since its successor is sent every deed.
