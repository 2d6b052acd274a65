# A29. A large CRL stopped every later change

**Closed.** By [a head for each edition](../decisions/heads-and-pieces.md), which names its pieces. A change of any size travels, and only a new CRL is limited. The test for it found that a link simulator could not read settings of over 32 MiB. `pull` still reads one node's editions in one reply of up to 256 MiB, which is over twenty such sides. Tests: `a_name_can_be_revoked_after_long_crls_have_raced` and `a_change_that_is_too_large_for_one_request_travels_in_pieces`. What follows is how it stood in 0.2.0.

- **Found by** a model testing the fixes to revocation. It came from [A3](A3.md)'s fix.
- **How it showed.** At twelve sites with a link simulator each, `trust-ca` saved a CRL of 80,000 entries. Every node answered 413 to that change and to each later one, so a revoked application kept getting keys.
- **Cause.** Each entry was in every simulator's settings, all of which `records.json` holds, and a change is one request of 64 MiB at most. Nothing checked the size before the save.
- **Fix.** `records.json` leaves CRL entries out of those settings, and `pull` puts them back from the map. Every save measures the request (`deployment/size.rs`), and refuses one that nodes would. A change that adds CRL entries, applications or nodes must leave 15 MiB free for revocations.
- **Two more cases** passed the upper limit, after which every change was refused. An earlier release could trust a CRL of over 300,000 entries, which the first save then copied into the map and the edition. Now only entries that enter or leave the CA file are copied.
  And two operators could race with different CRLs that were each near the lower limit. Entries now count twice against that limit.
- **What is left.** A race between three sides, each with a different CRL of about 130,000 entries, after which the directory can save no change, not even `revoke`. `a_name_can_be_revoked_after_long_crls_have_raced` shows it, and is expected to fail. It also shows that two such sides fit.
  A change that takes a very long CRL out of the file is refused, and no other.
- **Why no limit ends it.** A side cannot see the others, so it must be allowed its CRL. Every side's entries must then hold, in one signed edition that a node bounds before it can check it. So for any bound, some number of sides passes it.
  Counting entries three times would move the case to four sides and refuse CRLs that work today. Sending the edition apart from the files would move it to six. Only an edition in separately signed parts would end it, which is a new format. None of these was built.
- **Cost.** Each save encodes the change once more. Entries never leave the map, so a network that reaches the limit takes no further CRL with new entries; `revoke` and `revoke-cert` still work.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_crl_is_not_sent_again_for_each_link_simulator_but_every_copy_gives_it_to_them`, `a_change_that_nodes_could_not_be_sent_is_refused_and_room_is_left_to_revoke`, `a_directory_that_an_earlier_release_gave_a_very_long_crl_can_still_revoke`.
