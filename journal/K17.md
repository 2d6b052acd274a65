# K17: a device whose CAs were changed by hand kept its pad

**Found by** a model testing the link devices. It is another case of [K5](K5.md).

**How it showed.** Devices were swapped at the same addresses, their `ca` was edited, and `sync` succeeded. Every rekey was still served under the old devices' pad.

**Cause.** Only `apply` compared a device's CAs. A hand edit was judged by its peer, URL, SAE ID and server name.

**Fix.** Both use one test. A hand edit's CAs are compared with those in the last signed edition, whether the file was overwritten or another was named.

**Cost.** None. A CA's file outside the bundle is in no edition, so overwriting that one is not seen.

**Test.** `topology::a_link_gets_a_new_generation_whenever_a_device_leaves_it_and_only_then`.
