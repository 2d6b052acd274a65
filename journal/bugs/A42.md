# A42: a lost `replace --host` that was held back blocked `revoke` and `sync --force`

- **Found by** a model testing the operator's commands. It is another case of [A33](A33.md).
- **How it showed.** `pull` kept the replacement and held it back, since the old machine had a key's only copy. Every later command exited with 2, and a revoked application was still served.
- **Cause.** The bundle's new addresses were checked against the running old machine, whose addresses cannot change. Only `replace` itself said that the machine was not to carry on.
- **Fix.** A replacement that is kept from a race says so too.
- **Test.** `a_lost_replacement_at_a_new_host_holds_up_neither_a_revocation_nor_its_own_forcing` in `processes/held_back.rs`.
