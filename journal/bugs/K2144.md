# K2144: a key that took one path can lose its mark if its pair has since come to refuse that

**Known issue.** A moved master's retry fetches a key over one path, its pair is then set to refuse one path, and the slave's node goes back to a disk from before it knew whose the key was. The slave then gets that key with no mark. Revoke a name to end its earlier keys.

**Found by** a model fixing [K1002](K1002.md).

**Cause.** A destination learns a key's terms with its owner, about 2 s after the issue. Without those it goes by the pair's present terms, under which no key takes one path.

**What failed.** For a while a destination marked every key that it had loaded with no owner. But that is the usual state of a key that was bound before a restart.
So pairs that had always refused one path got marked keys after any move, although those had taken two. The fault search failed in about one seed in a hundred of three ranges, such as 8796093022287 and 9895604650026. It was taken out.

**Fix to try.** Ask the source for the owner, and refuse the call until it has answered or is retired. A destination asks that today only for keys that have been read.

**Tests,** in `crates/lab/sim/tests/scripted/moves/tokens.rs`. One case of `a_key_that_took_one_path_is_marked_though_…` is expected to fail. `a_pair_that_has_always_refused_one_path_…` holds against the fix that failed.
