# Keys in an HSM

**Problem.** A model's trial of release 0.4.0, as a bank's platform team, failed its security checklist. Private keys and the storage key were plain files beside the data, and memory could be swapped.
[Changing the storage key](changing-the-storage-key.md) is a decision of its own.

## A key's text is PEM or a URI

| Option | Outcome |
|---|---|
| A type for "file or URI" in each setting | Lost. The directory names keys by fixed paths (`operator.key`, `authority.key`), and renewal, backup, races and approvals all move those files. An operator's `sync` also overwrites `node.toml`. |
| The loader spots `pkcs11:` anywhere in a joined path | Lost. Then a name that someone enrols could become a library to load. |
| A key's file may hold a URI, and a path may be one | Chosen. All of the above works unchanged, since a URI is just a short key. |

That had two traps. Masks were derived from the bytes of the CA's key, which a URI would have made public, so such a CA's are drawn at random.
And an operator can send a node its key and settings, so a URI would have let one run any library and spend the token's PIN tries. A change may now name only keys that the process has loaded from its own files.

`pin-value` is refused, not masked. A URI goes into the trail, backups and error messages, and masking would have had to find each.

## No rekey waits

rustls signs inside a poll, and a small node has one thread. Incoming handshakes had threads of their own already. Outgoing ones did not.

| Option | Outcome |
|---|---|
| `block_in_place` | It needs a runtime of several threads. |
| A blocking thread for each whole handshake | A silent peer would hold a thread. |
| Each poll on a blocking thread, eight at most | Chosen. A process with no key in a token polls as before. |

Each call to the token has a thread too, so one that hangs is given up after 3 s. Public keys and unwrapped file keys are kept, so the node can read its files again while the token is away.
The CA's key is reached only to sign, so a revocation does not need it.

A wrong guess: that a revocation would then reach such a machine from its neighbours. A test showed that a whole edition comes over a connection of its own, so it waits for the token.
Meanwhile a revoked master with an open connection still gets keys there, which no other node delivers. Sending editions over the open connections would mend that, and was not built.

## What a handshake costs

The server's part between two nodes, in memory, on two cores of a busy host with SoftHSM2 2.6.1: `cargo run -p keybraid-tls --example handshakes -- [--rsa] [URI]`. Three alternating runs of 1,000, in µs.

| Key | Medians | Worst 99th percentile |
|---|---|---|
| P-256 in a file | 306, 265, 266 | 438 |
| P-256 in the token | 763, 1,098, 976 | 3,108 |
| RSA-3072 in a file | 1,614, 1,768, 1,074 | 2,934 |
| RSA-3072 in the token | 4,603, 4,646, 4,656 | 5,997 |

A handshake is one signature, so a real HSM adds its own round trip in place of SoftHSM's. None was at hand. A listener with one thread then takes about 200 a second at 5 ms each.

Rekeys are no slower, as far as a busy host can show. Four nodes served 200 pairs at 3 Hz for 8 s, in a debug build, three times each in turn. All 4,800 rekeys of each run were right and in time.

| Nodes' keys | Median, ms | 99th percentile |
|---|---|---|
| In files | 18.0, 12.2, 16.2 | 42, 37, 42 |
| In the token | 14.2, 14.7, 7.2 | 39, 36, 28 |
| The same, through changes of the source's storage key | 13.3, 15.6, 7.3 | 35, 38, 34 |

With outgoing handshakes left on the serving thread, the test of a hung token failed: a call waited over 2 s.

## Wrong PINs

A supervisor restarts a failed node every second, so remembering a refusal in the process is not enough. The token's flags alone are not either: not all tokens set them, and refusing whenever
`CKF_USER_PIN_COUNT_LOW` is set would let anyone's typing slip keep a node down. A file's time cannot stand for its PIN, since systemd copies credentials at each start.
So 16 bits of the refused PIN's digest are noted on disk. More would give away a near miss of the right one.

## Locked memory

Key is in reserves, stocks, buffers and TLS, so `mlockall` was chosen over locking some allocations. Under a finite limit that would make a later allocation fail, so it is used only where none binds.

jemalloc cannot purge locked pages. Four nodes at 1,200 rekeys a second for 15 s, resident MB in all, in two alternating runs:

| | After the load | 14 s later |
|---|---|---|
| Not locked | 286, 285 | 284, 291 |
| Locked | 317, 322 | 346, 351 |
| Locked, with `MALLOC_CONF=retain:false` | 293, 289 | 290, 286 |

CPU time differed by less than the noise. `retain:false` wins the memory back, but one node had 385 and 513 mappings in place of about 140, and a large one could reach `vm.max_map_count` and die. So it stays off.

## FIPS

`--features fips` built with CMake 3.25 and Go 1.19, and `examples/hsm.sh` passed on that build once. It is off by default for those two tools. The core's own HMAC and SHA-256, and its random numbers, are not the module's.
