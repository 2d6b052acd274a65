# W2624: for a read-only bundle, a second `storage-key --no-wait` exits with 0 and makes no new key

**Found by** a model testing the operator's tools.

**Promise.** HSM16 and HSM13.

**Takes.** Plain use.

**Steps.** Follow `docs/storage.md` for a read-only bundle. Run `storage-key --no-wait` on a copy, and publish `storage.key.next`. Once the log says so, publish that as `storage.key`. Leave `storage.key.next` there, since the page says never to delete it. Later, take the same steps again, as after a leak of the key.

**Expected.** A new key, or a refusal that says what to do.

**Got.** The command prints nothing and exits with 0, just as the first time. `storage.key.next` still holds the key that is in use, so publishing it changes nothing.

By reading, the node logs `the storage key has changed` at each start while that file exists. So an operator who restarts the node sees the very line that the page says to wait for.

**How often.** 3 of 3. The control, which deletes `storage.key.next` after the first change, passes.

**Cause, traced.** `run` in `crates/keybraid/src/commands/storage_key.rs` takes any `storage.key.next` for an unfinished change, and returns success. It does not compare that with `storage.key`. `change_if_asked` in `crates/site/node/src/custody.rs` logs the line although `change_to` had nothing to do.

**Fix.** If both files hold the same key, the command exits with 2, and says to delete `storage.key.next` once the machine has that `storage.key`. It does not write over the file itself, since it cannot see what has been published. The manual now says when the file may go.

A node still logs the line at each start while the file is there. An operator who has restarted it during a change needs that, and now has no stale file to mistake for a new one.

**Test.** `bugs/cases/w2624_second_change_makes_no_key.py`.
