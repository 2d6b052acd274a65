# W3787: a full recorder drops later own entries while it keeps earlier ones

**Known issue.** Queries do warn that entries from that time may be missing, and no more is lost than before. The fix of [W2446](W2446.md) brought it.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** `docs/storage.md#retention`: the oldest entries go, and a machine's latest own entries keep their share.

**Steps.** Give a recorder a trail of 1 MB. Make 17,920 keys of its own in batches of 128, among thirty times as many that it records.

**Expected** its latest own entries, with no hole. **Got** 7,328 keys with 6,112 missing among them, and 3,840 with 1,408 in a second run. bc15efe4 keeps 2,560, with no hole.

**Cause,** by reading. `OwnShare::renew` works out `since_ms` from 32 blocks, so that date jumps back and forth between samplings. Only runs with batches were tried, which make the sample coarser.

**Tried.** Within a run that date now never goes back, so the entries within the share have no hole. The same steps then left 384 to 1,152 missing among about 4,000.

**What is left.** Entries that were stored again, and have since fallen out of the share, lie behind later ones that have too. A chain can only lose its start, so the later ones go first.

**Tried next,** and not kept ([patch](../unfinished/W3787-store-later-entries-again.patch)): also store again each own entry that is later than the earliest one left in the trail. That passes this bug's test. The patch's own test gives a trail of 1 MB 240 rounds, each of 2,500 copies and some own entries:

| Own entries a round | Own kept, before and with it | Missing among them | Copies kept | Entries written beyond the copies, for each own one |
|---|---|---|---|---|
| 80 | 9,127 and 12,000 | 2,423 and 0 | 77,500 and 73,080 | 3.4 and 4.0 |
| 400 | 12,754 and 20,400 | 5,230 and 0 | 73,800 and 65,000 | 1.3 and 1.7 |
| 1,000 | 13,000 and 19,000 | 7,000 and 2,000 | 112,000 and 85,500 | 8.6 and 9.7 |
| Rising from 0 to 956 | 22,700 and 43,656 | 0 and 0 | 62,500 and 37,896 | 1.2 and 2.7 |

It fails in three ways:

- A turn of the trail drops only the oldest generation of own entries, so their share has no bound. With a rising rate it doubled, and 39% of the copies went early. Those are other nodes' only second disks, which is worse than a hole beyond the share.
- It still leaves a hole at the highest rate.
- It stores entries again behind a partner's copied ones, and so fails `entries_made_during_a_copy_outlast_it_and_then_leave_in_their_turn`.

It also reads every row's dates at each trim. A real fix needs a chain of their own for copies, which is a new format of exports.

**Test.** `own_entries_beyond_their_share_would_leave_oldest_first` in `crates/site/store/tests/audit.rs`.
