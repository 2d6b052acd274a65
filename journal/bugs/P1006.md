# P1006: after a lost disk, a moved caller's key waits behind the whole backlog

**Found by** a model testing the core.

**Promise broken.** With enough supply, a call is served within 200 ms. `peer_unreachable` means that the other node does not answer (`docs/api.md#errors`), but here it is ready.

**How it showed.** Alice had a megabyte of keys waiting, and west was evacuated to south. If Bob's node then lost its disk, her retry for the oldest got `catching_up`, although west had that key.
If they were for Anna, and west lost its disk, Anna got `peer_unreachable`. Each lasted for the 8 s that it was tried, in 3 runs of 3, on links of 20 Mbit/s. With no evacuation both are served.
With 51,000 keys of 128 bits, on overloaded cores, it lasted over 80 s.

**Cause.** A local call has `Stocks::ask_for` send `Wanted` for its key or pads. `sight` (`crates/site/core/src/stock/forwarding.rs`) and `offer` (`stock/fetching.rs`) only keep silent while a key's presence is unknown. The backlog comes newest first, at 40 kB a second at most.

**Fix.** A holder calls `ask_for` when `Seek` or `Salvage` names a key that it has yet to get back. It can check no claim until then, so such a call does not let a two-path key come back over one.

**Cost.** One message for each such key or pad. It was not timed.

**Test.** `bugs/cases/p1006_moved_caller_waits_behind_a_restore.py`.
