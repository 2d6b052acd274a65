# K17: a device whose CAs were changed by hand kept its pad

**Found by** a model testing the link devices. It is another case of [K5](K5.md).

**How it showed.** Devices were swapped at the same addresses, their `ca` was edited, and `sync` succeeded. Every rekey was still served under the old devices' pad.

**Cause.** Only `apply` compared a device's CAs. A hand edit was judged by its peer, URL, SAE ID and server name.

**Fix.** Both use one test. A hand edit's CAs are compared with those in the last signed edition, whether the file was overwritten or another was named.

A file outside the bundle is in no edition, so `admin` refuses an edit that names one.

**What lost.** A node could compare its device's CAs with those that it last saw. But only a signed map makes other nodes erase the stock that crossed the link, and a standby that was down
between two overlapping steps would take a renewal for a swap.

**Cost.** A device's revocation list is renewed through the operator's directory. An outside file that an earlier release signed for stays unseen until it is copied in: refusing that would hold up revocations.

**Test.** `topology::a_link_gets_a_new_generation_whenever_a_device_leaves_it_and_only_then`.
