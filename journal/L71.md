# L71: a new machine that copies a full trail drops recent entries before old ones

- **Found by** a model testing the operator's commands. **Open.**
- **How it showed.** With the trail at its size limit, a new standby soon lost the entries that were made while it copied, and kept older ones. When the first machine died, the site had lost them. The slave's node still had `delivered`.
- **Cause.** Copied entries are appended among the live ones, and a hash chain can only drop from its start.
- **Fixes that were weighed,** on paper only. Each does more harm than the bug.

  | Fix | Harm |
  |---|---|
  | Append the live entries again after the copy, or as they are dropped | Exports that are archived show a key as issued twice |
  | Copy only the newest half | The other half has one copy, and the live entries still go before it |
  | Leave copied entries out of the limit | The trail can take twice its limit, or more after several copies, and fill the disk |
  | Follow only once the copy is done | No takeover for half an hour |

- **Left to try.** A second chain for copied entries, which is dropped first. That changes the format of the store and of exports.
- **Test.** `a_copied_trail_does_not_push_out_later_entries` in `crates/site/store/tests/audit.rs` is expected to fail.
