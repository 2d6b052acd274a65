# W2400: a retry gets new keys after several disks are lost at once

Fifteen seeds of the fault search, all past its fault budget, gave a retry new keys.

**Found by** the last seeds of release 0.5.0, and traced by a model. They pass on 0.4.0, whose judge excuses more ([T782](T782.md)).

## Six seeds, fixed

1800000607, 1101311628383, 3300334884904, 3300534884527, 3300634884545 and 9897704651201.

**Cause.** Beside a standby, `Recorder::tell` waited 1.5 s before it replaced a recorder, even one that was known to have restarted. Meanwhile tokens were only at the site, which made [L782](L782.md) needlessly wide.

**Fix.** It is replaced at once if its machine answers under another run, or if its connection has closed and a quorum has answered since. A silent recorder keeps its 1.5 s.

**Cost.** One more question to the witnesses when a recorder's connection closes.

**Tests.** `a_token_outlives_both_disks_just_after_…` in `crates/lab/sim/tests/scripted/recorders.rs`, and in `standbys/fire.rs`.

## Eight seeds, the judge's error

1800000008, 9897404649992, 35186172088840, 2100001212, 35186472090044, 2100001319, 9897704651303 and 35186472090151.

The source and the destination both lose the bytes, and the recorder has only the token. Nobody can give those bytes again, and refusing would only shut the token out. `retry_got_new_keys` accepts that a key ends by collection, revocation or age, but not by a loss that it excuses to the slave.
It now accepts that too, once a key of the batch was seen to leave both disks and 3 s have passed since the first call. A batch is served whole or not at all, so one key is enough. That reverses one of T782's assertions, and a second model read it before it landed.

**Test.** `a_seed_of_w2400_passes` in `crates/lab/sim/tests/search.rs`.

## One seed, a limit

3301676383546 is [W3682](W3682.md).
