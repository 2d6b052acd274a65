# W4161: after a machine with a slow disk is killed, `report` can count too few keys, beyond its doubt

It is what the fix of [W2892](W2892.md) left. No key is affected.

**Found by** a model testing that fix, on fc8ef192.

**Steps.** Kill a machine under load while its syncs take 900 ms. Callers retry under their tokens. It showed in 4 of 32 kills, and never with a quick disk.

**Cause.** The next run doubted only the keys from 200 ms before the last sample. A slow commit's keys are dated earlier than that, and had not been counted.

**Fix** (`node/src/history/unsaved.rs`). Each sample also saves the time before which the disk had stored every key, and the doubt begins there. Release 0.5.0 passes over that field.

**Cost.** If the disk is never idle, a kill puts up to 3 s of keys in doubt, where it was about one.

**Test.** `no_time_counts_as_stored_while_a_key_from_before_it_may_wait_for_the_disk`, in that file, covers that time. It tests new code, so it was not run without the fix. The tester's script goes by timing, and is not kept. With the fix it held in three runs of ten kills each, where two of four had failed.
