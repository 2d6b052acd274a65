# W1721: after a takeover, `audit verify` can say that an ID went to two pairs when only one got it

At a site with a standby and a far stock, a machine that is cut off in mid-call records `issued` for a key whose reply never left. If its successor gives that key to another pair, `verify` names a clash and exits with 1.

**Found by** a model checking a record of clients' calls. Release 0.4.0 does the same.

**How it showed.** A site's active machine lost 5% of its packets, and its standby took over. `verify` named two IDs of 4,123. The clients' record had each key at one pair only.

**How to tell.** The two entries have different tags. One is from just before a change of role, and is followed within a second by `expired`, with no `delivered`.

**Cause.** An heir issues a far stock's ready keys, so a commit about those is held until the standby has it. `Active::stop` dropped such a commit's records, but wrote its audit entries. Refilling then copied those to the partner's trail. A machine that is killed writes none.

**Fix.** A held commit's entries go wherever its records do. A run that ends drops both, but for `resent`, whose key has left. A new session is sent both ahead of its copy, which could otherwise undo the records and leave the entries. That showed [L1800](L1800.md).

**What would be wrong.** Having `verify` pass over an `issued` that has expired. Its master may have had that key, as in [K612](K612.md).

**Test.** `a_machine_that_is_cut_off_in_mid_call_enters_no_key_that_its_heir_issues` in `crates/lab/sim/tests/scripted/trail.rs`.
