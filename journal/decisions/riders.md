# Riders on deeds

**Decision.** What a deed has to say beyond release 0.3.0's facts goes in a **rider** after them, outside the seal.

## The problem

A node that has only deeds could not tell whether their source keeps one for each batch with an ended key ([W906](../bugs/W906.md)). Nor could it tell its own deed from one that the key's destination had made ([K789](../bugs/K789.md)).
Every stored seal covers `Facts` as it is encoded anew, so a field there would end stored keys.

## Options

| Option | Result |
|---|---|
| Go by the protocol in force at the retry | Built first. It gave new keys for one lifetime after `finalise`. |
| Doubt every short batch for one lifetime after `finalise` | Not built. A restart gives keys a new lifetime, and a lost disk forgets the time. |
| Mark each deed as this release writes it | Not built. A node writes the deeds of its old keys again for each recorder. |
| **Mark the key at its issue, and copy that to its deed** | Kept. Only keys from after `finalise` are marked, since release 0.3.0 may run again until then. |

Release 0.3.0 ignores a rider, and drops it from any deed that it stores again. Its absence only ever yields a refusal. Two messages have a deed in their middle, where it cannot grow, so they leave the rider out.

A recorder could alter the mark, and so free a token. It could do that already, by losing the deeds.
