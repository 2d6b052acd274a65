

**Fix.** Such a call takes one commit. A retry that finds its keys on one machine waits until they are [wrapped](../decisions/wrapped-keys.md).
