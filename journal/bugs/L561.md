# L561: a master got keys that a change of devices had just erased

**Found by** the last check's fault search: `keybraid search --seed 73030243`.

**How it showed.** A link's devices were replaced while a call waited for a sync of 90 ms. Both nodes erased the call's keys, and the master then got them.

**Cause.** Where a sync takes about 50 ms or more, a call may take keys whose bind is still under way. Its reply checked only once, at the destination's confirmation, that they were still bound.
But the bind can be undone until the source's own sync ends. No release had such calls.

**Fix.** The reply checks at every look, including the one that sends it. A call whose keys have gone starts again.

**Test.** `no_reply_has_keys_whose_bind_was_undone_during_its_sync` in `crates/lab/sim/tests/scripted/slow_disks.rs`.
