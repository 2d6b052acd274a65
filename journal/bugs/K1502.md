# K1502: a standby that has just rejoined takes a used pad for a ready key

**Found by** a model reading what leaves a node before its commit. It has been shown only in virtual time.

**Promise broken.** No key bit is used twice.

**Trigger.** A site with a far keeper has dropped its standby, and its disk stalls. A call within the site takes a pad, and its writes wait behind the stalled commit. The standby comes back. As the disk recovers, a view names the standby, and the active machine dies before that has the wrap's commit.

**How it showed.** The heir hid a second key under the same pad. The recorder had both wraps.

**Cause.** A pledge stays on the disk when the standby leaves, and one that joins inherits it. A deed was [withheld](../decisions/commit-then-record.md) only if there was a standby or a recovery node at the time of the call. The outbox asked another function, which counts pledges.

**Fix.** Both ask `Tenure::may_have_heir`. And the one function that stores a key's own record withholds the deed, whenever the key's token or pads have changed. No writer has to remember that.

**Cost.** By reading: after a standby has left, a call with a token or a wrap waits for the site's sync and then the recorder's, until the last pledge is withdrawn. A pledge goes when its stock next gives up or renumbers a ready key, as for a pad.

**Test.** `a_standby_that_has_just_rejoined_uses_no_pad_of_a_wrap_that_a_recorder_has_been_sent`, in `scripted/standbys/pads.rs`.
