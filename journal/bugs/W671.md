# W671: three answers differ from ETSI GS QKD 020 V1.1.1

**Closed.** Both entries have the standard's names. A callback is compared by scheme, host and port, and may have a query or further plain segments. Another path at the same host still gets 401, since it may be another's. Empty answers are `{}`, and a void of nothing has one container.

**Found by** a model testing gateways.

**What happens, with no fault.**
1. A void with no IDs and no confirmation gets 400 with `details: {"cause": ...}`. The standard (`all_confirmation`): the response "shall be 400 with a string named `no_all_confirmation` within `details`".
2. A mandatory extension gets 503 with `details: {"cause": ...}`. The standard (`extension_mandatory`): KMEs shall reject it with 503, "adding a `details` entry named `unsupported_mandatory_extension`". A peer that looks there takes it for a passing 503, and retries.
3. A callback at the peer's own configured host and port gets 401 unless the rest is exactly `/kmapi/v1/ext_keys/ack`, for example with a query that names the call. The standard asks only for "a complete URL", to which the result shall be posted. The manual promises 401 only for *another's* callback address. This is the weakest of the three.

**Promise.** docs/gateways.md: a gateway speaks ETSI GS QKD 020 V1.1.1.

**Cause,** at `39c58c8e`. crates/site/gateway/src/serve.rs:49 always names the entry `cause`. peer.rs:113-118 compares the callback as a string, so `:443` left out, or another case in the host, fails too. These rules are in the file's prose, which `schemathesis` does not read.

**The same mistake elsewhere.** 202, and 200 for an acknowledgement, have `Content-Type: application/json` and an empty body (serve.rs:215), which is not JSON: the rig's own client fails on it. Read, not run: a void of all with no keys is acknowledged with `[]`, where the standard wants "one or more" containers.

**Tests.** `bugs/cases/w671_errors_lack_the_standards_names.py`.
