# A55: a constrained CA certified another member's name

**Found by** a model trying the release as a user would.

**Cause.** The handshake applied name constraints as OpenSSL does: each to alternative names of its own kind. But an SAE ID is plain text, and can come from the common name, or an alternative name of any kind.

**Fix.** The name that is used is the name that is checked. Once a node has chosen a caller's ID, `Trust::check_id` reads it by its text, and it must lie within what each CA above it is permitted.

**Options that lost.** Checking only a common name that looks like a host leaves `CN=alice` and `URI:pay.b.example`. Refusing the handshake for any name outside the constraints shuts out sound certificates with a descriptive common name.

**Limit.** A constraint on directory names cannot say which IDs are a member's, so it limits none.

**Test.** `trusted::a_constrained_ca_certifies_no_id_but_its_own_in_any_field`.
