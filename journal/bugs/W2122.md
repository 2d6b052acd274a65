# W2122: a read-only bundle with a key from `request` answers every change with 500

**Found by** a model following the manual with SoftHSM2.

**How it showed.** The manual said to run `request` on a copy of a read-only bundle. Every later `admin` command then exited with 1 and `Read-only file system`, although the change was in force.

**Cause.** After each change, a node deleted the `node.key.next` that it was using.

**Fix.** It leaves that file in a read-only folder, where `request` cannot offer it again. The manual also says to rename it, since the bundle otherwise keeps its old key in the clear.

**Found beside it.** `request --config --key URI` worked before `finalise`, which closed that machine's way back to 0.4.0 with no word. It is now refused, as `storage-key --wrap` was.

**Test.** `bugs/cases/w2122_token_and_the_bundle.py`.
