

**Fix.** With [wrapped keys](../decisions/wrapped-keys.md) no keeper stores anything for a call. The node and its recorder sync side by side.
