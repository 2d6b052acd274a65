# L1: a slave that cancels with the reply unread loses its key

**Found by** a model testing the delivery of keys.

**How it showed.** A slave sent `dec_keys`, shut TLS down without reading, and asked again. It got 400.

**Cause.** The reply was one TLS record. OpenSSL takes a whole record from the socket even to shut down, so the close was orderly, which counts as reading.

**Fix.** The last byte of a reply that is followed has a record of its own. A caller that stops short leaves that unread, and its close is a reset. Both records go in one write.

**Cost.** One more record, of 23 bytes, for each `dec_keys`. A library that reads the whole reply and drops it still cannot be told from a reader (C17).

**Test.** `closing_after_taking_only_the_first_record_is_none` in `crates/site/https/tests/evidence.rs`.
