# L90: `replace` took a serving machine for dead if its partner could not tell

**Found by** a model [testing the fix](../reviews/heads-and-atomic-changes.md) of [L87](L87.md), of which it is another case.

**How it shows.** A site's standby was off, and only the operator's way to the active machine was cut. `replace` went ahead without `--force`, and the site's pairs got no more keys. So it did if the standby was cut off from the network. It also went ahead if the operator reached neither machine.

**Cause.** `check_is_dead` asked the neighbours only about a machine that had no partner.

**Fix.** A partner's word counts only if it is active or follows. Otherwise the neighbours are asked. They cannot tell a node's machines apart, so a dead machine whose running partner is out of the operator's reach needs `--force`.

**Test.** `bugs/cases/l90_replace_with_a_silent_partner.py`.
