# W3787: a full recorder drops later own entries while it keeps earlier ones

**Known issue.** Queries do warn that entries from that time may be missing, and no more is lost than before. The fix of [W2446](W2446.md) brought it.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** `docs/storage.md#retention`: the oldest entries go, and a machine's latest own entries keep their share.

**Steps.** Give a recorder a trail of 1 MB. Make 17,920 keys of its own in batches of 128, among thirty times as many that it records.

**Expected** its latest own entries, with no hole. **Got** 7,328 keys with 6,112 missing among them, and 3,840 with 1,408 in a second run. bc15efe4 keeps 2,560, with no hole.

**Cause,** by reading. `OwnShare::renew` works out `since_ms` from 32 blocks, so that date jumps back and forth between samplings. Only runs with batches were tried, which make the sample coarser.

**Tried.** Within a run that date now never goes back, so the entries within the share have no hole. The same steps then left 384 to 1,152 missing among about 4,000.

**What is left.** Entries that were stored again, and have since fallen out of the share, lie behind later ones that have too. A chain can only lose its start, so the later ones go first. Storing those again as well would keep the share from ever shrinking.

**Test.** `own_entries_beyond_their_share_would_leave_oldest_first` in `crates/site/store/tests/audit.rs`.
