# S2418: a cut that reaches the partner first stops the site, even before the machine dies

**Known issue.** No fix has landed.

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault.

**Steps.** The active machine's line to its partner falls silent, and its other lines 150 ms later. It is killed a second after that. Expected: the standby takes over. Got: the standby gives `catching_up`, first while its partner is alive and cut off, and then until that is back. So the loss of power is not needed. Every key and retry was right afterwards.

**How often.** 3 of 3 runs. The control, in which all lines fall silent at once, held.

**Cause, read in the code and borne out by the fix.** The active machine gives up after 48 ms and the standby after 70, so the one that is being cut off wins a view with no standby (`Active::review_partner` and `plan`). `Waiting::title` then has no title for the standby. The roll call cannot help, since all peers still answer at that moment.

**Fix.** Put the decision off. The first view only names the standby as heir, and replies go on under the recorder's confirmation. The heir takes over once the recorder stops hearing the active run. With `4-keep-the-session.patch` and `5-heir.patch` the script held in 2 of 2 runs.

A cut that takes over a second to spread, or a call that needs a new bind meanwhile, still ends the heir's title.

**Test.** `bugs/cases/s2418_cut_off_and_then_dead.py`.
