# W81: `one-copy` stayed raised for keys that no disk had

**Found by** a model reading the fix of [L74](L74.md), which caused it.

**How it showed.** A master's node lost its disk, and had no link key for a new session. The slave's node dropped the keys' bytes at the end of their lifetime, but went on telling the operator to keep its disk, for up to 30 days more.

**Cause.** The alarm counted entries, and a dropped key keeps its entry.

**Fix.** It counts the keys whose bytes are there. That costs one counter for each stock.

**What stays.** A restart begins those 30 days again, since no clock is trusted across one. The entry has no key in it, and its slave gets 503 and not 400.

**Test.** `a_dropped_key_is_not_reported_as_the_only_copy` in `scripted/delivery/dropped.rs`.
