# P3096: a full quota abroad is still called `peer_unreachable`, from the seventeenth refusal

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** SVC11, and `docs/gateways.md`: `enc_keys` refuses as `quota` if a Keybraid peer's is full.

**Steps.** Join two networks, and fill a pair's quota at the far one. Ask more than four times a second.

**Expected.** `quota`. **Got.** `peer_unreachable` for 45 of 60 calls in a row, and for half at ten calls a second. The pair was still served every 10 s.

**How often.** 3 of 3. The control, with under 16 refusals, holds. By S2595's page, 0.5.0 always gives that reason.

**Cause** (read; the count fits). `Shelf::on_report` (`crates/site/gateway/src/ready.rs`) counts `quota` as a failure. After 16, `check_worth_trying` refuses all but one call in 250 ms, always as unreachable.

**Fix.** A pair that is not tried is refused as `quota`, if that was its last export's failure.

**Cost.** After the quota has cleared, that reason can last until the next try, 250 ms later.

**Test.** The one in `crates/site/gateway/src/ready.rs` fails without it. The tester's script held on real processes.
