# P531: slow disks and lossy lines get some calls refused

**Known issue.** On slow disks, or with nodes 20 to 30 ms apart on lossy lines, some calls are refused although nothing has failed and key is ample. With both it is about one in ten. Such a refusal leaves after 190 ms, so a few arrive after 200.

**Found by** a model in the last check of release 0.3.0.

**How it shows.** With syncs of 55 ms, round trips of 20 ms and 1% loss, 47 of 444 calls for one 256-bit key got `overloaded`, `warming_up` or `catching_up`, and 136 of 617 other `enc_keys`.
With quick disks, 30 ms and 2% loss, it was 45 of 995 in all. Every pair went on getting keys, unlike in [S460](S460.md).

**Cause.** Not traced call by call. A call that finds no ready key waits for a bind, and then for its own sync and its recorder or standby. A lost packet adds to that. One with a token [cannot be issued beside its bind](../decisions/commit-order.md#with-60-ms-syncs).
A node that is cut off waits for the same deadline, which leaves 10 ms for its scheduler and the line to the caller.

**Test.** `bugs/cases/p531_slow_disks_on_long_lines.py`. Its delays alone use up a call's time, so a busy host cannot hide it.
