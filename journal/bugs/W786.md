# W786: a retry gets a second key after `move`, after a minute across a gateway, or after `evacuate --stopped`

**Known issue.** A retry gets a second key after `--stopped` for a site that had no recorder, or whose recorder has been given up. So can one within a node whose disk and recorder's disk have both gone back unseen while its keepers are silent.

**Found by** a model reading the journal against the code.

**Cause.** Only a recovery node fetched a former home's tokens. And a node that has restarted with its recorder waits only a second for its keepers, unless the witnesses show its disk to be old.

**Fix.** [Tokens follow their master](../decisions/tokens-follow-a-move.md) to each home.

**Across a gateway.** The core finishes an exported key after a minute, and forgot its token. Every holder's book now binds the token to its first key for `key_lifetime_s`, so a later retry gets 503, as does one whose keys the peer has voided. That costs a commit at each holder in each export with a token. `after_a_minute_across_a_gateway`, in the same script, shows it.

**Test.** `crates/lab/sim/tests/scripted/moves/tokens.rs` and `recovery/returns.rs`, and `after_a_move` in `bugs/cases/w786_retry_gets_a_second_key.py`.

**Cost.** A moved master's calls with tokens get `catching_up` until each former home has answered once.

**A silent recorder.** `--stopped` counted only the recorders that answered the command, as fresh lost-site seeds 12094627920174 and 12094627920634 showed. Four more of those 11,400 seeds looked the same, and were not traced. It now counts those that the witnesses' latest view names too.
So the master's calls with tokens get 503 until that recorder or the site is back, or either is given up.

**What remains.** A site with a standby [has a recorder](L782.md) only from `finalise` on, and serves without it if it must. If both machines are off, nothing that runs knows those tokens. `no_retry_gets_new_keys_while_a_site_that_had_no_recorder_is_away` shows it. Until `finalise` no token follows a move, since release 0.3.0 gives none.

**What failed.** [A patch](../decisions/tokens-follow-a-move.patch) had every run that was no member of the last view wait for its keepers with no limit, if its recorder had restarted too. It made `a_node_that_has_restarted_with_its_recorder_takes_no_token_for_new_while_a_keeper_is_silent` pass. But a recovery node next to its destroyed site then refused its own pairs' tokens for good after a plain blackout, in 2 of the search's 200 seeds that lose a site (21990232555536 and 21990232555697). So it was taken out, and that test is expected to fail.
