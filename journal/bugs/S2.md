# S2: sites moved to arbiters that were not installed

**Found by** a model testing the operator's commands.

**How it showed.** Three arbiters were added, and not yet installed. After a takeover the site waited for them, and issued no key.

**Cause.** Voters changed only once the new list answered, but the witnesses that lease serial numbers changed at once.

**Fix.** That of [K1](K1.md): a list comes into force only when a quorum of it has answered since it was asked for. A first version went by earlier answers, and moved to witnesses that had since stopped.

**Cost.** None. `status` lists the wanted witnesses as silent meanwhile.

**Test.** `rosters::a_site_takes_over_while_its_new_witnesses_are_not_yet_installed`.
