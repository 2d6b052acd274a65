

**Fix.** `mask.key` is one of a machine's own files, which `sync` sends if it has none. Until then it raises `no-mask`, and afterwards it wraps its keys anew.

**What lost.** A mask from the storage key or the identity would need no `sync`. But `replace` changes both, so a lost machine would take its keys with it.
