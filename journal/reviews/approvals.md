# Two-person control

A model that did not write [it](../decisions/approvals.md) read the code, and tried it as an operator who has one listed key, the directory and the CA's key.
The network had five machines on loopback, in a debug build. A *test* is in `processes/approvals.rs` or `examples/approvals.sh`, and a *trial* ran once.

| What one operator tries | What stops it | Shown by |
|---|---|---|
| Enrol, move, trust a CA, edit `ca.pem`, or take the rule out of its own map | A node believes no edition that lacks approvals | Tests and trials |
| The same by a delta | A delta takes no approval | Test |
| Plant an edition at one machine, for the approver's `pull` | The directory counts signatures too | Test; was [A482](../bugs/A482.md) |
| Certify a key as an application | Its key is pinned | Test, and under load |
| Certify a key as a node | Each handshake checks the pin | Test, as a caller only |
| Certify a second operator, or sign twice | Only distinct listed keys count | Test |
| Use a listed key whose certificate is no longer good | Each signer's certificate is checked | Test, with a foreign CA; was [A481](../bugs/A481.md) |
| Send settings, a certificate or a key | They must be in the approved records | Test |
| Send a device's CA, or a mask | The same; a mask is dropped | Read only |
| Thaw, or force a takeover | An order needs the signatures. `approve` now repeats the command's checks. | Test; the check for a restored disk was read only |
| Keep an approved order | It works once, for 15 minutes | Test |
| Revoke operators, or race with their edition | A lone edition revokes only applications | Test |
| Hold up the revocation of its own key | A proposal leaves out a revocation that no command would make | Test; was [A483](../bugs/A483.md) |
| Describe a change falsely | The approver sees the files' difference, and now the words that the trail will keep | Fuzzed for the map |
| Keep a key that `bundle`, `enrol` or `renew` made | The rule does not begin while the directory has a holder's, storage or device key | Tests, but not of a device's |
| Change a machine that was off when the rule came | Every machine must answer | Test; was [S480](../bugs/S480.md) |

## Under load

Sixteen clients rekeyed for 93 s, with 15 ms added each way on the lines to each node's first machine. Each of 12 rounds killed a machine around an `approve`, and had one
operator revoke a client while it was down. Four rounds approved one proposal twice at once, and four approved two at once. Four tried to kill `approve`, which had finished in three.

- All 14,628 keys were distinct. The slave got each, unless its master had been revoked meanwhile.
- No client got a key after its revocation, or a denial before it. A forged certificate got 401 in all of 2,619 replies.
- Three races split the network. Each ended with an approved `pull`, and every round ended with one edition everywhere.
- One revocation was refused, since a race was unsettled and a machine was down. As without the rule, `pull` must succeed first.

A second run, after the last fix, had 13,900 keys and four races, with no wrong answer and no revocation refused.

Other trials: `approvals = 3`; losing and replacing an operator's key, then losing a second; 70 revocations ([A480](../bugs/A480.md)); `add-standby`, `add-node`, `add-link --device`,
`evacuate` and `finalise`; a CA whose key is outside; and the question at a terminal. `add-auditor` was refused, and now works. `add-ca` would have kept no copy of its new key, and is now refused.
A lone revocation went into the audit trail as a refusal, and as a revocation only at the next change. The machines that the command reaches now enter it at once.

Not tried: `up`, gateways, a large application list, a whole change of CA, and lines that lose packets.

## What stays open

The manual claims none of these.

- Only the approver can tell whose a new key is. Only a second person can tell that the rule was turned on honestly, since its checks run in the first one's command.
- With the CA's key and a place on the path, one can pose as a node to an application.
- A `mask.key` from a bundle is known to the directory, and follows from the CA's key. Nothing checks that a machine has its own.
- One operator can stop service, and can fill the 64 editions that nodes pass on. Another's revocation then reaches only the machines that are up, until an approved change makes it.
- Link simulators obey any operator.
