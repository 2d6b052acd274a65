# A701: the rule pins an application's earlier key, and shuts out its present one

**Closed.** The inventory notes which of an application's live keys is the latest. The rule is refused while the directory's file has another, and `install-cert` mends that.

**Found by** a model testing access.

**How it showed.** `apply` turns approvals on with exit code 0. Bob's present key then gets 401, and the one that he had replaced collects Alice's keys.

**Trigger.** Plain use with two directories: a colleague `sign`s Bob's new key, and the first operator pulls and turns the rule on.

**Promise broken.** CRT29 ("Earlier keys then stop working") and B7. Only the second operator's check by hand would show it.

**Cause.** The first pins come from the directory's own `apps/NAME.pem` (crates/operator/cluster/src/deployment/approvals.rs:102). `pull` brings no application's certificate (crates/operator/cluster/src/deployment/records.rs:28), so that file can be any age. The inventory does have the new key's ID, and is not consulted.

**The same mistake elsewhere.** By reading: if the colleague had revoked Bob and enrolled him again, the revoked key would be pinned. W700 has the same root.

**Runs.** 4 of 4, and once by hand. The control held twice.

**Test.** `bugs/cases/a701_rule_pins_an_earlier_key.py`.
