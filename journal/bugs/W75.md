# W75: a retry got the keys that its call had given up

**Found by** a model testing the fix of [L73](L73.md), which caused it.

**How it showed.** A standby stalled under a call with a token, for a slave at the master's own node. The active machine then lost its disk, and the retry got another key, with a lower ID.

**Cause.** The call had started again with shares, but the standby had stored its first keys and never heard of their erasure. A node trusted its own record of a call before any keeper's memo.

**Fix.** An earlier run's keys within the node that have no shares count for no more than an unknown token: the keepers are asked, and later keys that they name win. The first ones are untied from the token, and expire.

**Cost.** While its disk may be old, a node makes such a retry [wait for its neighbours](../../docs/keepers.md#deeds) as it does a new call.

**Test.** `a_retry_gets_the_keys_that_its_call_started_again_for` in `scripted/standbys/exposed.rs`.
