# Formats that can grow

## The problem

In 0.1.0 a message of an unknown kind put its link in quarantine, and no message or record could gain a field. So any change needed every
node stopped at once. Nothing pinned the bytes either: two variants could be swapped with every test passing.

## Options

| Option | Why not, or why |
|---|---|
| Negotiate a version, and write each older one | Keeps code for old releases for ever |
| Numbered fields (Protocol Buffers, CBOR) | The usual answer, and it lets nested values grow too. But stored records would need a migration, and every type a second description. |
| Keep postcard, give each message a length, and read missing trailing fields as zeros | Chosen. Records of 0.1.0 open unchanged, and it is about 50 lines. A nested value cannot grow in place: its new field goes at the end of the message. |

The version is now only a gate. Two nodes have the same one or do not connect, and additions do not change it.

## A mistake

At first an unknown kind was also accepted from the zero-extended bytes. The single byte `ff` then read as kind 127, and no longer put the
link in quarantine. An existing test caught it. Only the bytes that really came can name an unknown kind.
