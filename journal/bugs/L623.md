# L623: a recovery node gives a retry a key that has expired

**Known issue.** A recovery node gives a retry a key that has expired.

**Found by** a model checking a record of clients' calls.

**What happens.** A retry at the recovery node gets 200, with a key that its home and its destination have already erased. The slave gets a final 400 within 12 ms. At its home the same retry gets `catching_up`, and then new keys.

**Trigger.** A site is recovered and comes back, and a master retries at the end of its key's lifetime: from 0.5 s before it until 2 or 3 s after. No machine is bad. It matters most with a short `key_lifetime_s`, here 10 s on every node, never changed. It is not the case in which the recovery node's own setting differs.

**Promises broken.** RTY2, RTY8 ("nor a key that its slave is then refused") and B1.

**Cause.** `sight` (`crates/site/core/src/stock/fetches.rs:70-73`) ships a key only if it has over 4 s left, and the recovery node then serves it from memory for up to 3 s (`stock/salvage.rs`, `fetch` and `expire_salvage`). But that `time_left` is the *destination's*.
A destination cannot see a key issued, so it adds `UNISSUED_LIFETIME`, 10 minutes (`stock/ledger/terms.rs:84`; `on_owner` does not clear `may_be_issued_later`). The source decides, and ends the key up to 10 minutes sooner. So the guard never fires while the home runs.

**The same mistake elsewhere.** By the code: a key within the site, whose keepers' pads have the same 10 minutes, and a recovery node that is the destination itself. L620 has the same root: the home never hears of a retry that the recovery node answers.

**Fix to try.** Have the source end a key with a token in two steps when its master lives elsewhere: first tell the destination or keepers to ship it no more, and erase it only `ANSWER_LASTS` plus `TIME_TO_COLLECT` after they have stored that. Or have the recovery node pass retries to the home whenever that answers, and let a home that returns start every lifetime afresh, as a restart does.

**Runs.** 3 of 3. The control, with no recovery, held.
