# S3820: a site that loses its witnesses during a stall of its standby serves nobody, although both machines run

**Found by** a model testing the fix of [S2417](S2417.md), on 65e30999. That fix brought it: b8b24627 holds.

**Promise broken.** KEY22: a key can be collected while the master's node is down. Also RTY10, by which a plain `enc_keys` is served with no recorder and no quorum.

**Steps.** East has a standby, and holds a key for Bob. Stop the standby. Stop east's witnesses 0.3 s later: the recorder and one more are enough. Let the standby go on. Bob asks for his key.

**Expected** the key. **Got** `catching_up` from both machines for the 8 s that he tried, while `/servingz` gave 200 at both. At a master's site whose slave's node stayed up, every rekey was refused for 10 s.

**How often.** 4 of 4 with a standby that wakes. **Controls:** it holds with no stall, and if the witnesses stop 1.5 s after the stall began.

**Cause, read in the code.** Beside an heir only the recorder confirms replies, and it takes a view to give the heir up. `Active::review_partner` keeps a partner out while the election is overdue, so the heir's own run is not asked, although it is back and only it could take over.

**Fix.** An heir that has caught up is waited for again although no view can be chosen, and then confirms each reply. The node falls back on its peers as any lone machine does.

**Cost.** If the standby stays silent too, the site serves nobody until its quorum, its recorder or its standby is back. That is the price of the heir: a machine that serves with no witness cannot also have a partner that may replace it. It takes the loss of a quorum within a second or two of the standby's.

**Test.** `a_site_that_loses_its_witnesses_beside_an_heir_serves_again_once_that_is_back` in `crates/lab/sim/tests/scripted/standbys/silent.rs` fails without the fix.
