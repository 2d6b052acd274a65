# A33. A saved removal that cannot go ahead holds up `revoke`

- **Found by** a model testing the fixes to `admin`. It came from [L11](L11.md)'s fix, and is open.
- **How it showed.** After `--offline replace` of a node with the only copy of a key, `revoke` of an application elsewhere exited with 2, and the application kept getting keys.
- **Cause.** Editions are a chain, and each carries every revocation. So the application's cannot be sent without the machine's, which loses the key.
- **Not tried.** A fix needs a way to withdraw a removal that no node has, or an edition that leaves it out. Until then, collect the key or let it expire, or give it up with `--force`.
- **Test.** `bugs/cases/a33_pending_removal_blocks_revoke.py`, expected to fail.
