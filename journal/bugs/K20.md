# K20: a device kept its pad when its `ca` line was removed or added

**Found by** a model testing the operator's tools. It is another case of [K17](K17.md).

**How it showed.** Devices were swapped at the same addresses, and their `ca` lines deleted. `sync` succeeded, and 60 of 60 rekeys were served under the old devices' pad.

**Cause.** CAs that could not be compared counted as the same.

**Fix.** A missing line stands for the node's own CAs. A line that has changed keeps the pad only if both files can be read and share a CA.

**Test.** `topology::a_link_gets_a_new_generation_whenever_a_device_leaves_it_and_only_then`, which kept the generation before the fix.
