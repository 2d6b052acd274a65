# What a revocation names, and what a CA file trusts

## Problem

0.1.0 revoked the SHA-256 of a whole certificate. The hash covers the CA's signature, and anyone can turn an ECDSA signature
(r, s) into (r, n − s). A revoked operator's twin changed a node, and a replaced machine's twin rejoined the network. Only the
holder's own certificate was looked up, so revoking an intermediate did nothing.

## What to name

| Option | Why not, or why |
|---|---|
| Accept only low s | Half of all CAs' real signatures have a high one, ours included. |
| Issuer and serial number | The standard way, but it misses a second certificate for a leaked key, and a CA that another root has also signed. |
| Hash of the signed part | Closes the twin, and misses the same two. |
| Hash of the public key | Chosen. A revocation is almost always about a key in the wrong hands. |

The cost: renewing with the same key and revoking the old certificate revokes both. `revoke-cert` refuses that for nodes,
simulators and the operator.

0.1.0's lists hold only hashes, so they cannot be converted. Instead a certificate that is shown is also hashed as its twin.
The certificate does not name its issuer's curve, but r is as long as the curve's order, so one twin is enough. All three hashes
are looked up in one set, and the stored format did not change.

A caller need not show an intermediate that is itself trusted, so looking through the shown chain is not enough: revoked CAs
are also taken out of the trusted set.

## Trusting only what was named

`ca.pem` has two readers. Nodes must not trust the root above the named CA, and OpenSSL will not verify without it.

- Two files would have changed `cluster.json` and every client's instructions.
- A rule by position (a certificate that follows one that it signed is only chain) would have mended old directories by itself.
  But trusting a root and later one of its intermediates would have dropped the root in silence, and locked everyone out.
- A comment line before the certificate was chosen. OpenSSL passes over it. Old directories need one command.

## Wrong guesses

- rustls was assumed to check a trusted CA's dates. It does not, so an expired CA went on working.
- rcgen keeps a name in a map, so `DC=org,DC=bank` lost a part, and every certificate had an issuer that matched no CA. The CA's
  name is now copied in as bytes, and every certificate is verified before it is returned.
- The link simulator had never been told of revocations. It gave link key to a replaced machine.

## Expiry

A timer for each connection would need the chain that was really verified, which rustls does not hand back; the chain that is
shown may hold expired extras, and lacks the trusted CA. So once a second a node compares each connection's dates, and its CAs',
with the time since it last looked, and verifies again only when one fell in that time.
