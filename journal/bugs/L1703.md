# L1703: after a restore of every node, a copy that was stopped before `finalise` never offered its keys

**How it showed.** If every machine was restored during an upgrade from 0.4.0, a key that only a stopped copy had got 400, even after `finalise`.

**Found by** a model that tested the fix of [L78](L78.md) and had not written it, on real processes.

**Cause.** A copy offered its keys only once its own map had the new protocol. `finalise` reaches only the machines that the map lists, and the stopped copy kept its old map.

**Fix.** The copy always says which serials it has, and the active machine answers only once its own map has the new protocol. Release 0.4.0 skips that message, which holds no key.

**What lost.** Telling the copy of `finalise` would need a message, and a second place that decides.

**Test.** It went with the gate, once 0.4.0 could no longer run beside this release. Neither machine now waits for `finalise`.
