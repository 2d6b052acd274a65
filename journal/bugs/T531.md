# T531: the audit's second copy could be torn

**Closed.** The audit copies the machine again, up to five times in all, if the node refuses the copy as damaged. A copy that stops later still fails the run.

**Found by** a model in the last check of release 0.3.0, in one of three runs of `smoke-standbys`.

**How it showed.** The audit copies a folder while its machine writes to it. The copy's journal lacked a synced commit, so the node rightly refused it as damaged, and the run ended with `step-failed`.

**Test.** `bugs/cases/t782_audit_copies_again.py`.
