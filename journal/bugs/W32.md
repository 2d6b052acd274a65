# W32: `certificate-expiring` clears as a busy application is shut out

**Found by** a model testing the clients and connectors.

**How it showed.** An application called in the second after its certificate expired. The alarm cleared, and `status` exited with 0 while it was shut out.

**Cause.** An expired certificate did not count as due, so the call looked like one with a renewed certificate.

**Fix.** It counts as due.

**Test.** `a_certificate_that_has_just_expired_is_not_taken_for_a_renewed_one` in `crates/keybraid/tests/processes/certificates/standing.rs`.
