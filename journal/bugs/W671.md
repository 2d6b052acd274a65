# W671: three answers differ from ETSI GS QKD 020 V1.1.1

**Known issue.** Three answers differ from ETSI GS QKD 020 V1.1.1.

**Found by** a model testing gateways.

**What happens, with no fault.**
1. A void with no IDs and no confirmation gets 400 with `details: {"cause": ...}`. The standard (`all_confirmation`): the response "shall be 400 with a string named `no_all_confirmation` within `details`".
2. A mandatory extension gets 503 with `details: {"cause": ...}`. The standard (`extension_mandatory`): KMEs shall reject it with 503, "adding a `details` entry named `unsupported_mandatory_extension`". A peer that looks there takes it for a passing 503, and retries.
3. A callback at the peer's own configured host and port gets 401 unless the rest is exactly `/kmapi/v1/ext_keys/ack`, for example with a query that names the call. The standard asks only for "a complete URL", to which the result shall be posted. The manual promises 401 only for *another's* callback address. This is the weakest of the three.

**Promise.** docs/gateways.md: a gateway speaks ETSI GS QKD 020 V1.1.1.

**Cause.** crates/site/gateway/src/serve.rs:49 always names the entry `cause`. peer.rs:113-118 compares the callback as a string, so `:443` left out, or another case in the host, fails too. These rules are in the file's prose, which `schemathesis` does not read.

**The same mistake elsewhere.** 202, and 200 for an acknowledgement, have `Content-Type: application/json` and an empty body (serve.rs:215), which is not JSON: the rig's own client fails on it. Read, not run: a void of all with no keys is acknowledged with `[]`, where the standard wants "one or more" containers.

**Fix to try.** Give `Problem` the entry's name. Parse the callback, compare its host and port with `urls`, and post to its own path.

**Runs.** `bugs/cases/w671_errors_lack_the_standards_names.py`, on release programs of 39c58c8e. `against_the_standard` showed it in 2 of 2, and its control held in 1 of 1.
