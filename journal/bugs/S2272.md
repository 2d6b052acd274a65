# S2272: tokens wait if a master's emptied former home and its new one's disk are lost

**Known issue.** It is what [S1020](S1020.md) leaves, and takes two faults after a move.

**How it shows.** West is evacuated to east. With neither applications nor keys, it lets its recorder go. West is then lost, and east loses its disk.
The master's calls with an `Idempotency-Key` get `catching_up` until west is back, or is retired with `--force`, or for `key_lifetime_s`. Calls with no token are served, and `move --stopped` says that tokens wait.

**Cause.** Nothing that runs can say that west had no token, and new keys for a retry would be a wrong answer ([W786](W786.md)). A view with no recorder does not prove it, since a site may have served tokens beside its standby before it could name one.

**No fix was tried.** It needs the home's own word that it holds no token, stored with the stay in a signed edition.

**Test.** `from_a_node_that_has_let_its_recorder_go`, in `bugs/cases/s1020_finalise_stops_an_evacuated_master.py`.
