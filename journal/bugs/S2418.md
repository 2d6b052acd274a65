# S2418: a cut that reaches the partner first stops the site, even before the machine dies

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault.

**Steps.** The active machine's line to its partner falls silent, and its other lines 150 ms later. It is killed a second after that. Expected: the standby takes over. Got: the standby gives `catching_up`, first while its partner is alive and cut off, and then until that is back. So the loss of power is not needed. Every key and retry was right afterwards.

**How often.** 3 of 3 runs. The control, in which all lines fall silent at once, held.

**Cause, read in the code and borne out by the fix.** The active machine gives up after 48 ms and the standby after 70, so the one that is being cut off wins a view with no standby (`Active::review_partner` and `plan`). `Waiting::title` then has no title for the standby. The roll call cannot help, since all peers still answer at that moment.

**Fix.** That view names the standby as [heir](../decisions/stalls-and-silence.md#the-heir), which takes over once the recorder stops hearing the active run. A cut that takes over a second to spread still stops the site, as any loss of a machine that serves alone does. [S3620](S3620.md) and [S3621](S3621.md) are what else is left.

**Cost.** As for [S2417](S2417.md).

**Test.** `a_cut_that_reaches_the_partner_first_does_not_stop_the_site` in `crates/lab/sim/tests/scripted/standbys/silent.rs`. The test after it shows that the same steps stop a site that names no heir. This page's earlier test raised the rate of calls twentyfold during the cut, and is now S3620's.
