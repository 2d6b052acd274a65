# K10: the Rust client drops a key's marks

**Found by** a model testing the clients and connectors.

**How it showed.** `new_key` and `collect_key` returned a single-path key, or a possible repeat, just as they did a sound one.

**Cause.** The marks were on the container, and these calls return one key from it.

**Fix.** The client's `Key` has `single_path` and `possible_repeat`.

**Cost.** A program that builds a `Key`, or matches all its fields, must name the two new ones.

**Test.** `each_key_keeps_the_marks_of_its_reply` in `crates/client/tests/retries.rs`.
