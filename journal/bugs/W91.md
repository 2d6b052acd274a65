# W91: a slave got a final 400 for a key that it could collect later

**How it showed.** A master that had once been revoked at `west` moved back there. The slave's node missed that, was cut off, and took the key for the revoked holder's.

**Cause.** "Not found" needed nobody's word, as is right for a finished key. This one rested on the directory alone.

**Fix.** Whenever a key's issuer is no home of the master's present holder, a denial needs that issuer's word.

**Test.** `a_key_from_where_its_masters_name_was_once_revoked_is_not_denied_without_that_nodes_word` in `crates/keybraid/tests/processes/editions.rs`.
