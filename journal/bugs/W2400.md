# W2400: a retry gets new keys after several disks are lost at once

**Known issue.** Nine seeds of the fault search, all past its fault budget, give a retry new keys. In eight the first keys went with the disks of both their nodes, and the judge is thought to be wrong. Seed 3301676383546 is not traced.

**Found by** the last seeds of release 0.5.0, and traced by a model. They pass on 0.4.0, whose judge excuses more ([T782](T782.md)).

## Six seeds, fixed

1800000607, 1101311628383, 3300334884904, 3300534884527, 3300634884545 and 9897704651201.

**Cause.** Beside a standby, `Recorder::tell` waited 1.5 s before it replaced a recorder, even one that was known to have restarted. Meanwhile tokens were only at the site, which made [L782](L782.md) needlessly wide.

**Fix.** It is replaced at once if its machine answers under another run, or if its connection has closed and a quorum has answered since. A silent recorder keeps its 1.5 s.

**Cost.** One more question to the witnesses when a recorder's connection closes.

**Tests.** `a_token_outlives_both_disks_just_after_…` in `crates/lab/sim/tests/scripted/recorders.rs`, and in `standbys/fire.rs`.

## Eight seeds, open

1800000008, 9897404649992, 35186172088840, 2100001212, 35186472090044, 2100001319, 9897704651303 and 35186472090151.

The source and the destination both lose the bytes, and the recorder has only the token. Nobody can give those bytes again, and refusing would only shut the token out. `retry_got_new_keys` accepts that a key ends by collection, revocation or age, but not by a loss that it excuses to the slave.
[A patch](../unfinished/W2400-judge.patch) adds that ending. It reverses one of T782's assertions, so it has not landed without a second reader. A stricter form would ask that all of a batch went.

**Test.** `a_seed_of_w2400_still_gives_a_retry_new_keys` in `crates/lab/sim/tests/search.rs`, which is expected to fail.
