# A trail that outlives a node, and exports that cannot be rewritten

## The problem

In 0.1.0 only the master's node knew a key's paths, and wrote them up to half a second after replying. A crash or a lost
disk there left no answer, and a query did not say so. An export was a bare hash chain, which anyone could recompute.

## Paths

| Option | Verdict |
|---|---|
| Sync the entry before replying | Puts a sync in every wait, and does nothing for a lost disk |
| One entry for each bind, at both nodes | Cheapest, but every search becomes a join with an entry up to ten minutes older |
| Send the paths with the bind, and store them with the key | Kept. Either node's entry is whole. A key repeats its neighbour's paths for one byte on the wire. |

Only the last was built. Working it through showed a second hole: a key that is shipped again after a lost disk passes
further relays, which nothing recorded. The sender now records that as it ships, since the relays see the key even if the
shipment never arrives.

## Crashes

That left the half second before a crash. After every machine was killed, 13 of 110 collected IDs were in no trail, and `verify`
said "Unbroken". A takeover lost entries too, because they reached the standby only with their commit.

Entries now go ahead of the commit, in the message whose confirmation each reply waits for anyway. The standby keeps them in memory,
and stores them if its session ends first. That needed no new message, so it works with a partner of the last release, which
stores them only at the next commit. A session that breaks and resumes can put an entry twice in the standby's trail; searches show it once.

With no standby, or with both machines gone, the lost entries can only be bounded:

| Option | Verdict |
|---|---|
| List the keys on a disk whenever it is opened after a crash | Every takeover would then end in false doubt, when the dead machine returns |
| Leave out, as the node starts, the keys that already have entries | It must search as far back as the oldest waiting key, and a second crash meanwhile loses the list |
| One event with ranges of IDs | Smaller, but events stay on one machine, and `--id` would need a new search |
| An entry for each key in the ledger, when the node starts and neither machine can vouch for the last run | Kept. It is copied, refilled and found like any other. The reader leaves out what other entries explain. |

A machine can vouch if it followed to the end and won the vote, since the active one cannot have served alone meanwhile, or if
neither process crashed. An operator's `take-over` vouches for nothing.

`verify` compares IDs without their tags. Two pairs never get the same tag, so a check of whole IDs could not have failed.

## Gaps

A restart is recorded when the node comes back, which may be days after the entries that it lost. A search by time would
skip that block, and so would the byte scan for an ID. Blocks with a gap therefore have an earliest time of 0, and are always
decoded. Marking the old blocks is the migration to format 3: 0.34 s for 856,000 entries. A stop in good order is now recorded, or
every upgrade would look like a crash and the warnings would be ignored.

## Signatures

The node signs an export when it is made, not each block as it is written: that costs nothing while serving, and a stored signature
would prove no more, since the same node holds the key. A header and a trailer line would have broken scripts that take each
line as a block, so the node's name is on every line and the signature on the last.

Unsigned exports of 0.1.0 must still verify, so a forger could strip the signature and claim to be one. That cannot be told from the
file. With `--ca`, unsigned exports therefore fail unless asked for.

## Growing

Hashes cover the postcard form of the entries, so no entry can gain a field. Events have a kind and details in plain text, which
needs no new format. Anything more for each key, such as its share on each path, needs a new variant at the end of `Entry`.
A node's two machines fold at different moments, so their blocks differ: each has its own trail, and a search merges them.

## The caller's certificate

An application can have several certificates, so after a theft its name does not say which keys the thief took. An `issued` or `delivered` entry therefore has the first 8 bytes of
the caller's SHA-256 fingerprint, in a new last variant of `Stored`. That is 9 bytes longer before compression, and every other entry keeps its form and hash.
The engine cannot add it, since the core copies commits to the standby. So it travels in the request, as the last field.

| Limit | Because |
|---|---|
| A retry under an `Idempotency-Key` with another of the application's certificates usually goes unrecorded | A retry adds no entry |
| The holder of a certificate that was signed by ECDSA can show a second fingerprint | The signature has a twin. The entry then matches no issued certificate. |

## Finer rules

[The manual](../../docs/storage.md) of release 0.5.0 leaves these out.

`audit export --follow --cursor FILE` keeps each part beside `FILE` until that is written, so a crash leaves no line unsigned.
