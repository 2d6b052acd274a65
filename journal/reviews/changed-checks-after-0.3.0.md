# Narrower cases of the bugs closed since 0.3.0

The checks that changed with them [have been reviewed](changed-checks-reviewed.md).

## Closed, with a narrower case that has no test

| Bug | What is left |
|---|---|
| K1012 | A gateway's two machines differ in `version_4_ids`, and one that missed the other's export gets the retry of a pair's first call |
| K1091 | A piece of a wider subnet outranks a later peer that the agent does not guard, until WireGuard's file is reloaded |
| K733 | Existing nodes keep their masks, and a command of 0.3.0 drops the salt |
| K793 | A run of under 11 minutes adds nothing to a mask's age |
| L936 | The check trusts the trail's retention to cover a key's lifetime, and that lifetime not to have just fallen from over an hour |
| L1080 | The refusal after a machine was removed or replaced is built, but has no test |
| L736 | A change names only its first 10,000 enrolments. This was read, not run. |
| L721 | A stock whose first `Bind` is lost on a full line answered no probe for 120 ms. The cause was not found, and the seed no longer shows it. |
| A937 | A machine that was down until the signer expired learns of the revocation only from `pull` |
| A1014 | An evacuated gateway answers voids with 401, which now warns. `failed to void` settles a revocation. |
| W1040 | A machine that is cut off from all who answer still looks dead, and no witness is sealed |
| W695 | A disk that 0.3.0 has converted has already lost those tokens |
| W720 | A disk that goes back by under 4 s can pass. An empty disk beside a partner raises no alarm. |
| W725 | Nobody counts a key if its machine is killed between commit and answer, and a retry gets it |
| W763 | The guarantee still lapses, with its alarm. `plan --dir` does not look at recoveries. |
| W900 | A clock that is behind at a machine's very first start still dates its beginning |
| S690 | `pull` still saves the winner before it stages the merge, and exits with 1 if that fails. `revoke` goes ahead, which is tested. |
| S1090 | A child that only one end drops stops rekeys until `max_age_s`. A renamed child inside another tunnel's subnet is blocked until the next key. |

The narrower cases of A706, S702, W924, L600, W724 and L727 are fixed and tested. [A788](../bugs/A788.md) and [K726](../bugs/K726.md) are open again, each with a test that is expected to fail.

## Open, with a part that has no test

| Bug | That part |
|---|---|
| K726 | The fix by which a source allows for the round trip before it records `expired` |
| K795 | A restart starts a gateway's minute again |
| K1093 | The first gateway's last foreign name has been enrolled elsewhere |
