# S766: the runbook for a lost site stops the streams that were recovered

**Closed.** `evacuate` leaves a recovered application at its recovery node, and with `--stopped` sends a lost site's others to theirs if those are ready. Only the rest go to `--to`. It says how many go where.

**Found by** a model doing a bank's daily work.

**How it showed.** `west` is lost. `ledger` is recovered at `east`, and `rtgs` at `spare`, and both get keys there. `archive` has no recovery node, so the runbook's step 1, and `status` too, say to run `evacuate west --to NODE --stopped`. That also takes `rtgs` away from `spare`. Its client has the two addresses that the manual asks for, home and recovery node, and now gets no key from either. The stream stays stopped until someone gives it a third address. The command exits with 0, asks nothing, and does not say that it has stopped a pair that was being served.

No `--to` avoids this if the site's applications have different recovery nodes, as in the built-in `lost-site`. With one recovery node, any other `--to` stops all of them.

**Trigger.** One lost site, set up as step 4 of `docs/production.md` says: the applications that matter have a recovery node, and the others do not. So the step for the unimportant ones stops the important ones.

**Promise broken.** `docs/recovery.md`: "An application with a recovery node is served there about 5 s after its home is lost", and step 1, "If … some applications have no recovery node". B11. `docs/operations.md` does say that `evacuate` "moves all of the node's applications", so the fault is in the command and the advice together.

**Cause.** `crates/operator/cluster/src/deployment/moves.rs:50` moves every application whose `node` is the lost site, recovered or not. `crates/operator/dashboard/src/advice.rs:54-55,94` gives that command exactly when some applications are *un*recovered.

**The same elsewhere.** "If the site will never return, take step 1 even after a recovery" stops them too. W685 is the converse: other commands overlook a recovery.

**Runs.** 2 of 2, with `keybraid key` as the client. The control, without the step, held.

**Test.** `bugs/cases/s766_runbook_stops_recovered_streams.py`.
