# L560: an evacuation made a recovery node give up a lost site's wraps

**Found by** a model, on real processes, as it tried a gap that [a review](../reviews/last-wraps-and-backlogs.md) had noted.

**How it showed.** A site was destroyed and recovered. Its recorder paused before the recovery node had fetched its facts, and woke after `evacuate --stopped`.
Once the site was retired, 96 of 192 acknowledged keys between its own applications got 400. The recorder still had their wraps.

**Cause.** The recovery node asked for the facts, and the recorder gave them, only while the recovery was in force. An evacuation ends that.

**Fix.** A fetch lasts until each recorder has answered or is gone, wherever the applications are by then.

- A recorder answers any node that the site's applications have lived at, but gives it no facts once the site has sent later ones.
- While a recovery node says that it waits for a recorder, neither the site nor a node with its pads can be retired.
- A node that has answered a token itself, on the operator's word, keeps that answer when the site's deed comes late.

The fix brought two bugs, both mended: [W580](W580.md), and a panic in `admin pull` when a node's addition had lost a race, which a test of `editions` caught.

**Limit.** A recovery node that has not heard of the recovery by the evacuation fetches nothing, and nor does one that loses its disk afterwards. Those keys wait for the site's return, as if it had never been recovered, and are lost if it is retired.

**Test.** `a_recovery_node_fetches_the_wraps_from_a_recorder_…` in `crates/lab/sim/tests/scripted/recovery.rs`.
