# L780: a recovery node ends a lost site's wraps and tokens by its own `key_lifetime_s`

**Found by** a model reading the journal against the code.

**How it showed.** With 8 s at the recovery node, a retry got other keys 15 s after the loss, and a key within the site could not be collected.

**Cause.** The recovery node gave each deed its own lifetime. So it did each visit, which says that a key was read under a token.

**Fix.** A deed has no lifetime. It ends when a node that would hold its key says that this is finished. A visit lasts as long as its key's wrap. [The decision](../decisions/ending-an-estate.md) has the options.

**Test.** `a_recovery_nodes_own_lifetime_ends_no_key_or_token` and `a_key_stays_closed_to_other_tokens_for_as_long_as_its_wrap_lasts` in `crates/lab/sim/tests/scripted/recovery/estates.rs`.

**Cost.** Protocol 5, and a question to each holder every 30 s while an estate lasts. If the site stays away, its tokens outlast their keys ([W932](W932.md)). Until `finalise`, only a retry or a reading ends a deed.
