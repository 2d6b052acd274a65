# L48: a restarted standby paired with a refused copy and overwrote the lone machine

**Found by** a model testing the changes of role and the witnesses. **Open.**

**How it shows.** A copy of a covered site's first machine is started, and gets no role. The standby is stopped, the original acknowledges a key alone, and the standby starts again.
It becomes active with the copy as its follower, and displaces the original. Once the copy has gone, the original follows and is overwritten, and the slave gets 400. It showed in three runs of four.

**Cause.** A copy that its partner spurns is not stopped as a replaced one is ([L10](L10.md)), so it goes on offering. Two waiting machines agree with no vote, and peers take the other machine's later incarnation unchallenged.

**Fix to try.** Stop a spurned process for good. That must never hit a machine whose partner is only slow to drop its last process.

**Tried, and not kept.** `Replaced::on_copy_seen` set `is_copy` after 2 s of unbroken spurning. The copy then showed as `replaced`, and one run each of this script and [S42](S42.md)'s held.
But a copy that starts while the standby is down is never spurned in time, and in one such run the site was still not ready and covered 60 s after the copy had gone.
The fault search's 2,000 seeds also failed on that build, whose base was not tried without the change. Neither was traced. The rule may stop the original when the partner has paired with the copy, so agreement between waiting machines may need the voters' word instead.

**Test.** `bugs/cases/l48_refused_copy_lets_a_stale_standby_win.py`, which fails by timing.
