# L90: `replace` takes a serving machine for dead if its partner is silent too

**Known issue.** If the operator reaches neither machine of a site, `replace` shuts out the one that is serving and keeps no trail, although its neighbours hear it.

**Found by** a model [testing the fix](../reviews/heads-and-atomic-changes.md) of [L87](L87.md), of which it is another case.

**How it shows.** A site's standby was off, and only the operator's way to the active machine was cut. `replace` went ahead without `--force`, and the site's pairs got no more keys. It also went ahead with both machines running.

**Cause.** `check_is_dead` asks the neighbours only about a machine that has no partner.

**Test.** `bugs/cases/l90_replace_with_a_silent_partner.py`.
