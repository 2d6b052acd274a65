

**Since then,** masks have no holders ([wrapped keys](../decisions/wrapped-keys.md)). The deed takes that place, and each reply waits until a recorder has stored it.
