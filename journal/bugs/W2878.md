# W2878: between a move's two proposals, a slave does collect new keys, against the manual

**Found by** a model testing the operator's tools.

**Promise.** CRT36: "Between them the application gets no key, new or earlier" (`docs/approvals.md#make-a-change`).

**Takes.** Plain use, under approvals.

**Steps.** Approve only the first proposal of `move bob --node north`. Alice asks for a key for Bob, and he collects it at `north`.

**Expected,** by that page: a refusal.

**Got.** The key. At `north`, an earlier key and Bob's calls as a master get `catching_up`. His old node answers 401. After the second proposal he collects the earlier keys, so nothing is lost.

**How often.** 4 of 4. The control, with a key from before the move, is refused as the page says.

**Cause, guessed.** The page is wrong, not the node. Only a master's IDs and a slave's earlier keys depend on the old home's report.

**Fix.** The page now says that between the proposals it gets no key as a master, and as a slave none from before the move.

**Cost.** None. The node is unchanged.

**Test.** None is left: the script held only that the page's sentence was wrong, and was deleted with it.
