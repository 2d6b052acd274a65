

**Since then,** such a key is [wrapped](../decisions/wrapped-keys.md) once the standby has gone, so no check has to come last.
