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

## Checking a chain as OpenSSL does

Chains that `openssl verify` refuses got 200: a sub-CA under a path length of 0, a name outside the root's constraint, an issuing CA
limited to `serverAuth`. webpki's source shows why. A trust anchor is only a name, a key and its name constraints, so nothing else of the
trusted CA is read, and nothing at all of the CAs above it. It also ignores key usage, key identifiers, and names in the subject, which is where an SAE ID is.

| Option | Why not, or why |
|---|---|
| Link OpenSSL | Exact, but a second cryptographic library in every node. Not built. |
| Make the root the anchor, and require the named CA on the path | webpki then checks the named CA, but still not the root. It fails where the file has no root. Not built. |
| webpki finds the path and checks signatures, and its `verify_path` hook checks the rest up to the root | Chosen. The hook also carries roles and CRLs, and webpki tries another path when one is turned down. |

Hand-written checks need an outside judge. `tests/side_by_side.rs` generates chains and asks both, in both directions. Of the first 4,000, none was
accepted that OpenSSL 3.0 refuses. Two were refused wrongly: OpenSSL compares names without regard to case or spacing when it asks whether a CA issued itself, and takes a Netscape
certificate type as a root's word that it is a CA. With those mended, of 20,000 chains both accept 5,645 and both refuse 14,261. The other 94 are refused by webpki alone, for a CA that the caller
shows which has unusual constraints or its issuer's name. The code before differed on 349 of the first 1,000. The checks cost a server about 10 µs of a handshake's 160 (best of three runs each, on a busy machine).

webpki refuses every name that a URI, email or directory-name constraint touches, so such a CA was accepted and then certified nobody. Those constraints are
now taken off the anchor and applied in the hook. They cannot be taken off a CA that the caller shows.

CRLs could have been refused in words. But a device's CA file that already held one would then have kept its node from starting after an upgrade. webpki's
own reader refuses version 1, which `openssl ca -gencrl` writes by default, so the serial numbers are read with x509-parser.

Issuers were found by name, so of two roots with one name the first in the file stood for both. They are now found by signature.

## What a further CA may certify

Its roles are another comment in `ca.pem`. A member of the map would not have reached link simulators or clients, and a higher edition format would have stopped old nodes from taking
any edition during the upgrade. The cost: a node enforces the limit only once it is upgraded. In an older directory, such a CA is narrowed at the next change to the roles that it is seen to be used for.

A server is checked against the role that it is taken in, not the one in its certificate: an unmarked certificate counts as an application's, and could otherwise have posed as a device.

## Whose certificate is the newer

Every change sent a node the directory's certificate if its own differed, which undid a renewal made on the machine. Comparing dates fails, since our CA dates certificates a day back and
others do not. So the directory lists those that it has known, and takes in one that it has not. That also lets `replace` revoke it. A device's client certificates all come from one outside CA, so dates do for those.

## Whom a change of CA cuts off

The directory held new certificates for everyone, and so saw no reason to keep the old CA while applications still called with old ones. Requiring each to be seen with a new certificate
would let one idle application block the change for ever. So nodes remember the CA of each caller's latest connection, and only what is seen stops it.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/certificates.md) leaves out.

`revoke-cert` revokes every certificate for that public key, or all that a CA has signed. With an operator's key go the earlier ones that it replaced under the same name,
except one that another copy of the directory is known to have: that copy has made a change with it, or this one came from `restore`. It lists both kinds.
A plain copy that has made no change is unknown, so run `renew --operator` in each new copy.

- Nodes fetch no CRLs, so run `trust-ca` with each new one. A stale list is still obeyed, and what it revoked stays revoked: each entry that comes or goes is put in `map.json`.
- No CRL entry ever leaves the map, so a new CRL is refused once they would come to 12 MiB: about 130,000 in all. No other change is refused for its size.

- A name that was once revoked accepts only certificates issued or installed since. `sign` and `install-cert` refuse every key that was issued or installed for it before, and each that the nodes last saw it call with.
  `install-cert` also refuses any certificate whose validity began before the revocation, unless it answers the directory's own request. If the CA has only dated a new one back, add `--force`.

## Finer rules after 0.4.0

The manual leaves these out.

For `trust-ca`, beside the name constraints that [the manual](../../docs/certificates.md#applications-with-their-own-ca) describes:

- A CA that is permitted only IP addresses certifies no ID, but for bare words if it may certify operators. One that is permitted a `directoryName` and no DNS names certifies only the bare words that you list with `--id`, which replaces its last list.
- A node names its CAs to a caller only while their subjects total under 15 kB. Past that, a caller with several certificates must choose one itself.
