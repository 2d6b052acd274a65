# W786: a retry gets a second key after `move`, after a minute across a gateway, or after `evacuate --stopped`

**Found by** a model reading the journal against the code.

**Cause.** Only a recovery node fetched a former home's tokens. And a node that has restarted with its recorder waits only a second for its keepers, unless the witnesses show its disk to be old.

**Fix.** [Tokens follow their master](../decisions/tokens-follow-a-move.md) to each home.

**Across a gateway.** The core finishes an exported key after a minute, and forgot its token. Every holder's book now binds the token to its first key for `key_lifetime_s`, so a later retry gets 503, as does one whose keys the peer has voided. That costs a commit at each holder in each export with a token. `after_a_minute_across_a_gateway`, in the same script, shows it.

**Test.** `crates/lab/sim/tests/scripted/moves/tokens.rs` and `recovery/returns.rs`, and `after_a_move` in `bugs/cases/w786_retry_gets_a_second_key.py`.

**Cost.** A moved master's calls with tokens get `catching_up` until each former home has answered once.

**A silent recorder.** `--stopped` counted only the recorders that answered the command, as fresh lost-site seeds 12094627920174 and 12094627920634 showed. Four more of those 11,400 seeds looked the same, and were not traced. It now counts those that the witnesses' latest view names too.
So the master's calls with tokens get 503 until that recorder or the site is back, or either is given up.

**No recorder, or one that is given up.** Nothing that runs knows those tokens, and the new home took them for new. The stay is now in doubt (`stock/stays.rs`): the master's calls with tokens get `catching_up` until the former home answers or is retired, or `key_lifetime_s` has passed in one run of the new home. The end is stored. No command waits for it, since `retire-node` is the way out. A stay that was vouched for before `finalise` is taken as release 0.4.0 took it.

**Silent keepers.** A node that has restarted, and whose recorder has too, cannot tell that their disks are the last. Its calls with tokens for slaves at the same node now wait until each neighbour has answered or is retired, or for `key_lifetime_s`. Once all have answered, the next view says so.

An earlier patch did only that, with no end. A recovery node next to its destroyed site then refused its own pairs' tokens for good after a plain blackout, in 2 of the 200 seeds that lose a site. With the end, seed 21990232555536 still failed, since an hour is too long.
So a node now stores which neighbours are down, and gives one no deposit until the witnesses have noted that it is back (`idle_keepers.rs`). A neighbour that was down for 3 s before the blackout is not waited for, and all 200 seeds pass.

**Cost.** Those calls are refused for up to `key_lifetime_s` if a neighbour fails in a blackout and stays down, or if a former neighbour is off and not retired. A master that leaves such a node waits as long for her tokens. A neighbour's return costs one view, and a blackout two. It was not timed.

A retry gets new keys after the wait has ended, as it does once its keys have expired. A site with a standby that serves while cut off from its recorder has the only record of those tokens, which is [L782](L782.md).

**Tests.** `no_retry_gets_new_keys_while_…` and the two after it in `crates/lab/sim/tests/scripted/moves/tokens.rs`, and the last five in `keepers/deposits.rs`.
