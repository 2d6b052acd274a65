# W3098: in a second copy, `renew` of a machine whose key is in a token exits with 0 and renews nothing

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** HSM5 and OPS1. It is where S2620 and S3043 meet.

**Steps.** Move `east`'s key into a token, and make a second copy of the directory. Stop `east`, run `renew` in the first copy, and start `east`. In the second, run `pull`, and then `renew --node east` twice.

**Expected.** `east` gets a new certificate.

**Got.** Both exit with 0. `east` keeps its old certificate, and a warning advises `renew --node` here, which is what was run. It ends once the first copy runs `sync` and `renew`. There, `pull` first exits with 1, with S2620's error.

**How often.** 2 of 2, at f24f8afc. The control, with `east` up, holds. On 0.5.0 the second copy's `pull` fails instead, by S3043.

**Cause** (read). In `take_renewals` (`deployment/in_use.rs`), `is_refused` needs a key file, which a copy that has pulled lacks. So the wrong certificate stays, and `certify_same_key` renews that one.

**Fix.** A certificate for a key that a machine with a token does not hold is dropped, whether or not this copy has that key.

**Test.** `bugs/cases/w3098_second_copy_cannot_renew_a_token.py`.
