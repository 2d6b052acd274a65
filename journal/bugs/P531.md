# P531: slow disks and lossy lines get some calls refused

**Known issue.** On slow disks, or with nodes 20 to 30 ms apart on lossy lines, some calls are refused although nothing has failed and key is ample. With both it is about one in ten. Such a refusal leaves after 190 ms, so a few arrive after 200.

**Found by** a model in the last check of release 0.3.0.

**How it shows.** With syncs of 55 ms, round trips of 20 ms and 1% loss, 47 of 444 calls for one 256-bit key got `overloaded`, `warming_up` or `catching_up`, and 136 of 617 other `enc_keys`.
With quick disks, 30 ms and 2% loss, it was 45 of 995 in all. Every pair went on getting keys, unlike in [S460](S460.md).

**Cause,** traced in the simulator on a diamond with the test's syncs of 60 ms and round trips of 40 ms, and no loss. A call with a token that finds no key in stock waits for these in turn, and is refused during the third.

| Step | ms | Why it cannot be left out |
|---|---|---|
| Booking the two links | 60 | No pad may be spent before every link has agreed |
| The shipment, and word that it has arrived | 60 | Only key that both ends have can be bound |
| The bind: a round trip and the destination's sync | 100 | A call with a token [cannot be issued beside it](../decisions/commit-order.md#with-60-ms-syncs) |
| The call's own commit: a round trip and the recorder's sync | 100 | Its entry must be on two disks |

A call that finds a ready key takes only the last step, so one lost packet or a sync that is under way uses up its slack. Issuing beside the bind would leave 220 ms, which is still too long, so that was not built. Only keys that are bound ahead in every size would serve this case.
A node that is cut off waits for the same deadline, which leaves 10 ms for its scheduler and the line to the caller.

**Test.** `bugs/cases/p531_slow_disks_on_long_lines.py`. Its delays alone use up a call's time, so a busy host cannot hide it.
