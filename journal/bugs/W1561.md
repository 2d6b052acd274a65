# W1561: an orderly stop of a busy gateway is recorded as a crash

If a gateway's machine gets SIGTERM while keys cross, its trail can record a crash, and queries then report a gap. No key is known to lack its entry.

**Found by** a model rolling a network from 0.4.0 under load. A machine that 0.4.0 had stopped showed it too.

**Promise broken.** `stopped` is an orderly stop, and `restarted` a crash (`docs/storage.md#the-audit-trail`).

**Cause.** A start takes the last run for orderly only if `stopped` is the trail's last entry. The engine writes that when it ends, while the gateway's calls ran on and recorded crossings after it. So could a refill, an operator's order or a count of refusals.

**Fix.** The store takes no write after that entry (`Folder::note_stop`). A crossing or an order is recorded before it takes effect, so one that comes too late fails, as it would once the process had ended.

**What lost.** Noting the stop after the runtime has ended: that waits only a second for blocking writers, so one could still follow.

**Test.** `no_writer_can_make_an_orderly_stop_look_like_a_crash` in `crates/site/store/tests/audit.rs`.
