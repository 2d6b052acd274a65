# A10: one stranger's certificate chain stalls a node

**Found by** a model testing access control.

**How it showed.** One connection with 198 self-made CAs, eight to choose from at each of six levels, held the node for 5 s.

**Cause.** Every certificate shown went to the path search, and peers' handshakes ran on the engine's thread.

**Fix.** A chain has 8 certificates at most, and 3 of one name, and that is checked before the rest is parsed. The length alone would still leave thousands of orders of seven namesakes. The peer port has a door of its own, as the API has.

**Cost.** One more thread in each node.

**Test.** `a_chain_that_would_take_a_long_search_is_refused_unsearched` in `crates/keybraid/tests/processes/certificates/standing.rs`.
