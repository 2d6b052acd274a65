# A29. A large CRL stopped every later change

- **Found by** a model testing the fixes to revocation. It came from [A3](A3.md)'s fix.
- **How it showed.** At twelve sites with a link simulator each, `trust-ca` saved a CRL of 80,000 entries. Every node answered 413 to that change and to each later one, so a revoked application kept getting keys.
- **Cause.** Each entry was in every simulator's settings, all of which `records.json` holds, and a change is one request of 64 MiB at most. Nothing checked the size before the save.
- **Fix.** `records.json` leaves CRL entries out of those settings, and `pull` puts them back from the map. Every save measures the request (`deployment/size.rs`), and refuses one that nodes would. A change that adds CRL entries, applications or nodes must leave 15 MiB free for revocations.
- **Cost.** Each save encodes the change once more. Entries never leave the map, so a network that reaches the limit takes no further CRL with new entries; `revoke` and `revoke-cert` still work. Two cases can pass the upper limit, and then every change is refused: a race between two different CRLs that are each near the lower limit, and a directory in which an earlier release trusted over about 300,000 entries (both computed, not run).
- **Still open** for those two. A larger or split request only moves the limit. A fix must let entries leave the map, or send them apart from it, and was not tried. `a_directory_with_more_crl_entries_than_nodes_can_be_sent_can_still_revoke` is expected to fail.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_crl_is_not_sent_again_for_each_link_simulator_but_every_copy_gives_it_to_them`, `a_change_that_nodes_could_not_be_sent_is_refused_and_room_is_left_to_revoke`.
