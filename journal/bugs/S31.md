# S31. `revoke-cert` of one operator's key locked out another operator

- **Found by** a model testing the fixes to revocation. It came from [A6](A6.md)'s fix.
- **How it showed.** A second operator restored a backup, renewed, and later revoked their own leaked key. The first operator's key went with it, and nothing said so.
- **Cause.** A renewal took the old key off the list of those in use, although another copy of the directory had it too.
- **Fix.** A directory notes in `operator.shared` that its key is shared, when it comes from `restore` or pulls a change that another copy signed with that key. Its renewal then enters the key in the inventory as one to spare. `revoke-cert` names each earlier key that it revokes or spares.
- **Cost.** A spared key works until it is revoked by itself, even if the other copy is gone. A copy that has made no change is unknown to the directory that it came from, and still loses the shared key, which the command now names.
- **No fix is possible** for either. A copy that has signed nothing leaves no trace in the directory or the nodes, and neither does the end of a copy. So the same bytes stand for "a colleague has this key" and "only a thief has it". With no sign of a colleague the key is revoked, as [A6](A6.md) needs, and the command names each key that it revokes or spares.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `an_earlier_operator_key_that_another_copy_has_is_spared_and_named`.
