# K24: after a lost disk, a SKIP master's key went whole through one relay

**Found by** a model testing the clients and connectors. It is another case of [K18](K18.md), and the slave's side of [L80](L80.md).

**How it showed.** Alice gets a two-path key by SKIP, and Bob moves to a node with one path, where he gets 503. That node starts on an empty disk, and its link comes up while a call of his waits. The key is then sent over the one path, and Alice cannot know.
That was so at 14 of 14 such starts, and at none of 7 with the disk kept, or of 21 at which no call was held as the link came up.

**Cause.** `Slaves::submit` looked up a blind master once, as the call arrives. The node hears Alice's name just after that, and the waiting call goes on allowing the former home one path.

**Fix.** The call looks it up each time that it is considered. A one-path shipment needs a link session, which brings the names first. It costs one look-up.

**Test.** `a_blind_masters_key_is_not_sent_again_over_one_path_…` in `scripted/delivery/blind.rs`.
