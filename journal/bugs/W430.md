# W430: a retry got new keys after a recovered site's recorder lost its disk

**Found by** the fault search, in 1 of 200 seeds that lose a site: `keybraid search --seed 21990233755561`.

**Cause.** A recorder with no facts answered as if the site had none, so the recovery node took every token for new.
An old disk did the same. So did a recorder that had erased the facts, once the site was back and needed it no more.

**Fix.** A recovery node takes a token for new only once it has the facts from the site, or from recorders that each know that they have lost none.

| Machine | Knows if |
|---|---|
| A recorder | Its present run got a whole copy, or was a witness already when the site needed nothing from it |
| A later run of the last recorder | The run that ended the view stored that it knew. That is erased with the facts. |
| The site | It has been admitted since the recovery |

The recovery node asks the site if the recorder does not know, or is gone. It still takes what the recorder has, which may be the last wraps.

**Cost.** Until then, calls with a token get 503, and others are served. If the site stays away, `evacuate --stopped` ends that.
The same holds if the site is lost before a restarted recorder has been made good, or if the recorder is killed before it has stored that it knows.

**Tried first.** Only a last recorder with a whole copy counted. In 15 of 2,000 seeds, a destroyed site's calls then stayed refused.

**Tests.** The last three in `crates/lab/sim/tests/scripted/recorders.rs`, from `a_recovery_node_refuses_tokens_…` on.
