# S646: an agent that got another identity was blocked for good by its old table

**Found by** a model testing the clients. [S742](S742.md) is the same.

**Cause.** The table was named after the certificate. The old one stayed, and its leases lapsed.

**Fix.** It is named after the paths of the settings and of `state`, which no two running agents share. Each renewal deletes a table that has either, or release 0.3.0's name for this certificate. So `--guard` needs no certificate.

**Rejected.** A name from one path alone brings the bug back when that is moved. A note in `state` goes at a boot, while a saved table returns.

**Cost.** The table's name changes. Whoever moves both paths at once must delete the old table.

**Test.** `bugs/cases/s646_old_table_blocks_a_renamed_agent.py`.
