# L71: a new machine that copies a full trail drops recent entries before old ones

- **Found by** a model testing the operator's commands.
- **How it showed.** With the trail at its size limit, a new standby soon lost the entries that were made while it copied, and kept older ones. When the first machine died, the site had lost them. The slave's node still had `delivered`.
- **Cause.** Copied entries are appended among the live ones, and a hash chain can only drop from its start.
- **Fix.** Before the size limit drops blocks, the store reads the dates of 16 others, spread over the next eighth of the trail. Entries that are later than one of those are stored again, in the same transaction.
  It keeps no state, and no format changes. The new blocks take the date of the one before, so they never make others look late. Starts, stops and gaps are not moved, and nothing follows a stop.
- **Cost.** Sixteen lookups in each fold of a full trail. Successive exports have such an entry twice, with the same time, as the exports of two machines always did, and `audit` counts it once.
  If a clock was far behind, the entries that it dated can go up to an eighth of the trail early.
- **Options that lost,** on paper.

  | Fix | Harm |
  |---|---|
  | Copy only the newest half | The other half has one copy, and the live entries still go before it |
  | Leave copied entries out of the limit | The trail can take twice its limit, or more after several copies, and fill the disk |
  | Follow only once the copy is done | No takeover for half an hour |
  | A second chain for copied entries | New formats for the store and for exports |

- **On real processes,** with a limit of 1 MB, a new standby had lost 38 of the 109 keys from during and just after its copy, once a third of the trail had turned over. With the fix it lost none (one run each).
- **Tests.** `a_copied_trail_does_not_push_out_later_entries` and `entries_made_during_a_copy_outlast_it_…` in `crates/site/store/tests/audit.rs`.

**A copy that stood still** for an eighth of the trail was beyond the search. Searching the whole trail lost on paper: a clock that falls far behind would then have its entries dropped first.
So the store now notes where its last copy ends, and searches that far, at up to 128 lookups a fold and one more sync for each page copied. Retention keeps the order of dates to within about a 128th of the trail.
`nor_does_one_whose_copy_stood_still_for_a_while` tests it.
