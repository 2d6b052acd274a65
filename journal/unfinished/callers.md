# The caller's certificate in a key's entries

[The patch](callers.patch) is complete, with its manual. Apply it with `git am -3`.

## Design

An `issued` or `delivered` entry has the first 8 bytes of the caller's SHA-256 fingerprint. `audit query` and exports show them as `certificate`, and this prints the same:

```sh
openssl x509 -in FILE -outform DER | sha256sum | cut -c-16
```

Both interfaces put them in the request, so they reach the standby with the commit. They are the last field of each message, so no golden bytes change.
Such an entry is a new last variant of `Stored`, 9 bytes longer before compression. Every other entry keeps its form and hash.

| Limit | Because |
|---|---|
| A retry under an `Idempotency-Key` with another of the application's certificates usually goes unrecorded | A retry adds no entry |
| The holder of a certificate that was signed by ECDSA can show a second fingerprint | The signature has a twin. The entry then matches no issued certificate. |

## What has run

| Build | Passed |
|---|---|
| This patch alone, before its last rebase | The process tests `audit::`, `upgrade::` and `skip::` (36, with the released trails and exports), and the store's `audit` (13) |
| With [the mask's patch](mask.md) on top | What that page lists, which includes clippy and the golden bytes |

The new process test renews a certificate, calls by ETSI 014 and by SKIP through a standby, and compares three machines' verified exports with OpenSSL. The new store test changes or removes the fingerprint in a signed export.

**Not run:** the other process tests, the store's `damage`, `kill` and `open`, and the fuzzers. **Not measured:** the cost in CPU, and an entry's size after compression.

## Next

1. Run CI.
2. Measure an entry again, and correct "about 28 bytes" in `docs/storage.md`.
3. Say in the changelog that whoever recomputes the trail's hashes needs the new variant, and delete the first point of [on-call](on-call.md).
