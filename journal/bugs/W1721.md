# W1721: after a takeover, `audit verify` can say that an ID went to two pairs when only one got it

**Known issue.** At a site with a standby and a far stock, a machine that is cut off in mid-call records `issued` for a key whose reply never left. If its successor gives that key to another pair, `verify` names a clash and exits with 1.

**Found by** a model checking a record of clients' calls. Release 0.4.0 does the same.

**How it showed.** A site's active machine lost 5% of its packets, and its standby took over. `verify` named two IDs of 4,123. The clients' record had each key at one pair only.

**How to tell.** The two entries have different tags. One is from just before a change of role, and is followed within a second by `expired`, with no `delivered`.

**Cause.** An heir issues a far stock's ready keys, so a commit about those is held until the standby has it. `Active::stop` (`machine/active.rs`) drops such a commit's records, but writes its audit entries. Refilling then copies those to the partner's trail. A machine that is killed writes none.

**Fix to try.** Drop those entries too. `release_held` must then send them along when it repeats the commit in a new session. It sends only the records now, so an heir could answer a retry with a key that no trail has as `issued`. That may give the standby an entry twice.

**What would be wrong.** Having `verify` pass over an `issued` that has expired. Its master may have had that key, as in [K612](K612.md).

**Test.** `bugs/cases/w1721_verify_names_a_key_that_never_left.py`. It showed in three of eight takeovers, and the script stages up to four.
