# Most of L200's fix

[l200.patch](l200.patch) lets a node whose disk is lost across the upgrade fetch what release 0.2.0 left at other nodes ([L200](../bugs/L200.md)). Nobody but its author has reviewed it.

The conversion turns each share and memo into a fact, as a recorder keeps them, and each converted view lists every other node as a former recorder. The core joins the two keepers' halves of a deed,
and keeps a memo beside its key until a retry brings the pair's names. No message changes. After applying it, run `python3 -m bugs known-issues --write`.

## What has run

The 17 upgrade tests and the 605 scripted tests pass with it, on `e6d80c68`. L200's test now also checks a retry and every waiting key. Just before that commit, so did the store's tests, clippy and 300 seeds within the fault budget.

The real release also served four clients on `examples/small.toml`, and was killed with about 180 keys waiting, half within `west`. Then the new build started:

| `west` has | Result |
|---|---|
| An empty disk, or one that is 6 s old | All is right |
| An empty disk, and a keeper starts 6 s late, or `west` restarts | All is right |
| An empty disk, then `admin sync`, then an empty disk again | All is right |
| The same with no `sync` | No key is lost. **11 of 38, 22 of 32, 25 of 31 and 39 of 42 retries within the node are wrong:** they get new keys, or in two cases 400. |
| A disk that is under a second old | **All 8 keys that it lacks are lost** |

The first three rows were last run on `e6d80c68`, with 875 keys, 316 retries and 40 keys that had been read under a token.

**Not run:** the other process tests, the rest of the search, forged halves or memos, more than four nodes, and a lost disk at a site with a standby.

## What is left

- **A disk that has reached the witnesses' last stamp asks nobody,** or every node would wait for all others at the upgrade. The patch keeps L200 open for that, with a test.
- **A key with one pad and no mask loses its token with the disk.** `review_deed` drops it on purpose, with or without this patch, since a recorder that keeps that pad could have made the deed up.
  That fits the fourth row: in the run that recorded marks, exactly the single-path keys' retries failed. It also leaves out the memos of a node with one keeper. It has no page or test yet. `admin sync` sends the mask.
- An old or empty disk serves only once every other node's first machine has answered or is retired, or after a `take-over`.
- A node that is not the source's witness never erases these facts. They hold IDs and tokens, and no key.
