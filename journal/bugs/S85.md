# S85: a host with a final dot matched no certificate

**Cause.** `west.example.` went into the certificate as typed, where a final dot is not allowed.

**Fix.** Certificates and signing requests take a host in lower case and without that dot. The map keeps the operator's spelling, which spares the resolver its search list.

**Test.** `a_certificate_matches_every_spelling_of_the_host_that_it_was_issued_for` in `crates/site/tls/tests/handshakes.rs`.
