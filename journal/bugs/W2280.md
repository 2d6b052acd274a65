# W2280: a delta with nothing to save exits with 0 while a machine lacks the change

**Closed.** A command that made its edit as a delta always ends by asking every machine. If the directory's last edition is a whole one, it sends nothing, for [L921](L921.md)'s reason, and only asks whether the machine has that.

**Found by** a model that made the last check.

**How it showed.** With 12,000 applications, a `revoke` went ahead of a whole edition, which then took it in. The command exited with 0 and named no machine, although the application's own node was down. So did any other edit that a whole edition had already made, alone or in a batch.

**Cause.** `send_deltas` took "no deltas to send" for "every machine has them". Release 0.4.0 has the same code, but sends no revocation ahead.

**Test.** `bugs/cases/w2280_delta_with_nothing_to_save.py`.
