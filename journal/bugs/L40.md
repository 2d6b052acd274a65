# L40: one flipped bit in a reply loses the key

**Found by** a model testing the clients and connectors.

**How it showed.** A proxy flipped one bit of a `dec_keys` reply. The slave failed to decrypt it, and asking again gave 400, ten times of ten.

**Cause.** The node took the slave's alert for the start of an orderly close. The Rust client took every TLS error for a bad certificate, and did not retry.

**Fix.** A close after an alert is no evidence. The client retries every TLS error but those about certificates and versions.

**Test.** `closing_after_an_alert_is_none` in `crates/site/https/tests/evidence.rs`, and `a_damaged_reply_is_worth_a_retry_and_a_bad_certificate_is_not` in `crates/client/tests/retries.rs`.
