# Changing the storage key

**Problem.** The only way to a new storage key was an empty disk. It has to change while the node serves, survive a crash at any step, and leave nothing that the old key opens.

| Option | Outcome |
|---|---|
| A lasting data key, wrapped by the storage key | Lost. It is one write, but the old key and any old copy of the folder give the data key for good. It also needs a new format. |
| Seal everything again in one transaction, or into a new file | Lost. A full trail is a gigabyte, and no fold could erase anything meanwhile. |
| Keep the old key for the trail's seals | Lost. Whoever has it could still forge rows. |
| Both keys open, while everything is sealed again in steps of 256 kB or 2,000 rows | Chosen. No format changes, and each step can be taken twice. |

The first step lists both keys' fingerprints in the database. Without that, a start with the old key alone would take the new key's commits for a torn write, and drop them in silence.

A gateway's book keeps its own key, wrapped anew. That key makes MACs and hides 32 bits of each digest, and opens no key.

**Who begins it.** An operator's call would be a new authority, and SIGHUP needs a process ID. So the node looks for `storage.key.next` once a second. That also suits a read-only bundle, whose files only its publisher can change.

**Wrapping.** The token's AES key wraps a key for the file, which the process keeps. Had it wrapped the mask itself, erasing an old mask would wait for the token.
AES key wrap was passed over for AES-GCM, since a data key that is unwrapped by `C_UnwrapKey` has to be extractable.

**Tests.** The store's copies the folder after each step, with commits in between, and opens each copy. On real processes, a node is killed before each sync of a change in turn.
