# A3864: a file of revocations waited behind a large change, if one of its names is revoked already

An operator who adds a line to a list of revocations, and runs it again, meets this. It is what the fix of [A3685](A3685.md) leaves. No earlier build sent any file ahead.

**Found by** a model testing that fix, on f4991183.

**Steps.** Those of A3685. Revoke `app9` first, and give the file the lines `revoke alice` and `revoke app9`.

**Expected** that Alice is refused within a second. **Got** 200 after 4 s. The command then succeeds, so the file has no mistake.

**Control:** it holds if the second name is still enrolled.

**Cause.** `revoke_ahead` in `cluster/src/urgent.rs` counts a revoked name as not found, and `needs_all` then holds back the whole file.

**Fix.** A name that the directory has, revoked or not, is no mistake. It costs nothing.

**Test.** `though_one_is_revoked_already`, in A2408's script. The tester's steps, which are the same, failed three times of three without the fix.
