# A3. `pull` undid a CRL's revocations

- **Found by** a model testing access control.
- **How it showed.** A CRL reached some nodes and lost a race. After `pull`, the certificate that it listed got keys again. A role taken from a CA, and a dropped CA, came back likewise.
- **Cause.** These lived only in `ca.pem`, which the winner's replaces.
- **Fix.** Every save compares the files with the last signed ones, and enters whatever they take away in the one set (`deployment/withdrawals.rs`). A CRL's entries become names in `revoked_certs`, by issuer's key and serial number. A role that is taken from a CA gets a random mark, and a grant holds only where it was made in knowledge of every mark. Nodes enforce both from the edition alone.
- **Cost.** About 70 bytes for each CRL entry, in the map, the edition and each link simulator's settings. With a CRL of 100,000 entries, each `admin` command on four nodes took 4 to 5 s in place of 1 s, on three shared cores. `pull` leaves a CA its role, and says so, if the winning side's nodes or operator run on it.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_crl_holds_although_it_lost_a_race_or_was_taken_out_of_the_file`, `a_role_that_is_taken_from_a_ca_stays_so_after_a_race_until_it_is_given_again`.
