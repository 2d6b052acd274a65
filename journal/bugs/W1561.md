# W1561: an orderly stop of a busy gateway is recorded as a crash

**Known issue.** If a gateway's machine gets SIGTERM while keys cross, its trail can record a crash, and queries then report a gap. No key is known to lack its entry.

**Found by** a model rolling a network from 0.4.0 under load. A machine that 0.4.0 had stopped showed it too.

**Promise broken.** `stopped` is an orderly stop, and `restarted` a crash (`docs/storage.md#the-audit-trail`).

**Likely cause,** by reading. A start takes the last run for orderly only if `stopped` is the trail's last entry (`ends_with_a_stop`). The engine writes that when it ends, while the gateway's calls run on and can record crossings after it. The stop should be noted once every writer has ended.

**Test.** `bugs/cases/w1561_orderly_stop_is_called_a_crash.py` showed it in 2 of 2 runs. Its control, with no keys, holds.
