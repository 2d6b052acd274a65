# S2453: calls with new tokens can be refused for a whole key lifetime after a blackout, or after `--stopped`

**Known issue.** It takes a neighbour that stays down after the blackout, or a stopped home whose recorder is off too. Starting or retiring that node ends the wait. Calls with no token are served.

**Found by** a model listing what release 0.5.0 left open, as the cost of [W786](W786.md)'s fix.

**Cause.** The silent node may have the only record of a token. Until its keys have expired, to serve an unknown token could give a retry a second key.

**A fix to try.** Keep a digest of recent tokens at most of the witnesses, so that no one node is needed to show that a token is new.

**Test.** `a_new_token_would_be_served_soon_after_a_blackout_in_which_a_neighbour_has_died`, in `crates/lab/sim/tests/scripted/keepers/unheard.rs`.
