# W532: a final 401 for a name that has been enrolled again

**Found by** a model in the last check of release 0.3.0. A second copy of a machine, which the command does not reach, gave seven such replies in the half second after it ended.

**Cause.** By [design](../../crates/site/node/src/key_service/finality.rs), the denial of a revoked name stands without any neighbour's word. That does not tell a new certificate from the revoked one.

**Fix.** A 401 needs no other node's word only if no later edition could undo it (`Loaded::is_denied_for_good`): the certificate is revoked, or the signed records show that the name had this key before a revocation. The same mistake gave a final 401 to a key that had been approved or installed meanwhile.

**Not chosen.** A certificate's date cannot tell, since CAs date them back.

**Cost.** A revoked application whose key is not in the last whole edition's records gets `catching_up`, not 401, during a race or from a node that hears nobody. A node parses those records at each whole edition.

**Tests.** Both functions of `bugs/cases/w532_enrolled_again_unheard.py`. They wait until the node serves another caller, so they do not depend on timing.
