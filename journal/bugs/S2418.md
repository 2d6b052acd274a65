# S2418: a cut that reaches the partner first stops the site, even before the machine dies

**Known issue.** If the active machine loses its partner, and its other peers over 48 ms later, the site stops until that machine is back or an operator runs `take-over`.

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault.

**Steps.** The active machine's line to its partner falls silent, and its other lines 150 ms later. It is killed a second after that. Expected: the standby takes over. Got: the standby gives `catching_up`, first while its partner is alive and cut off, and then until that is back. So the loss of power is not needed. Every key and retry was right afterwards.

**How often.** 3 of 3 runs. The control, in which all lines fall silent at once, held.

**Cause, read in the code and borne out by the fix.** The active machine gives up after 48 ms and the standby after 70, so the one that is being cut off wins a view with no standby (`Active::review_partner` and `plan`). `Waiting::title` then has no title for the standby. The roll call cannot help, since all peers still answer at that moment.

**Fix to try.** Keeping the standby's session ([S2417](S2417.md)) does not help, since the view without it is won either way. That view must still let it take over, once the recorder stops hearing the active run. A prototype of that held in 2 of 2 runs, and its core has a model now, but it is not built: see [the decision](../decisions/stalls-and-silence.md).

**Test.** `a_cut_that_reaches_the_partner_first_would_not_stop_the_site` in `crates/lab/sim/tests/scripted/standbys/stalls.rs`, expected to fail.
