# A46: a thief's key comes alive at the next revocation of its name

**Found by** a model reading the code, and then shown on real processes.

**How it showed.** A revoked operator revoked Bob at a node that had not heard, enrolled the name again and took a key. The real operator ran `pull --revoked-operator drop`,
revoked Bob and enrolled him again. A slave then got the thief's key as the new Bob's.

**Cause.** A key belongs to the holder that a name had at one count of revocations. `drop` lowers the count, so the next revocation reached the thief's count a second time.

**Fix.** `drop` notes the highest count that it undoes, among the directory's records, and the name's next revocation goes past it. Raising the count at once would erase the rightful holder's keys.
A thief could sign a count so high that none is left, so past a random bound of 65,536 to 16 million the note stops at that bound.

**What stays.** `drop` erases no key. One that a thief took under a name's present count, or under a name that you enrol later, lasts until its lifetime ends or that name is revoked.

**Cost.** After a jump of more than 7, a slave that asks for an earlier holder's key may get 401 in place of 400.

**Test.** `a_thiefs_key_does_not_come_alive_at_the_next_revocation_of_its_name` in `crates/keybraid/tests/processes/editions.rs`.
