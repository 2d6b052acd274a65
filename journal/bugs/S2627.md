# S2627: two machines that run `storage-key --wrap` at once can leave one, which exited with 0, unable to open its data

**Found by** a model testing the operator's tools.

**Promise.** HSM15 and HSM13, and so KEY3.

**Takes.** Plain use: machines share a token, and the manual's command, with its one label `storage`, runs on them together.

**Steps.** Run it on `west` and `east`, so that `east`'s ends while the token is still making `west`'s key. Restart `east`.

**Expected.** It starts.

**Got.** `east`'s command exits with 0, and says to delete each copy of the old key. Then the node cannot start: "2 keys match. Name one with `id=`". Keybraid gave neither key an ID. Its storage key and mask stay shut until somebody deletes the right one with the vendor's tool. Deleting the other would lose its folder and trail.

**How often.** 3 of 3, with one call to the token slowed to fix the order. The control, one after the other, passes. With nothing slowed, SoftHSM2 on a disk, and four `--keep --wrap` at once, 7 of 80 exited with 0 and then failed `node --check`. Another 34 met the duplicates and exited with 2.

**Cause, traced.** `Wrapper::new` (`crates/site/tls/src/pkcs11/wrap.rs`) looks for the label and then generates, and tokens allow duplicates. `Session::find` (`token.rs`) refuses two matches.

**Fix.** Any wrapping key of that name wraps, and a file is opened by trying each, since only the right one passes GCM's check. That also opens the files that are shut today.

**Elsewhere.** `generate` destroys the private key that it has just made if another of that name has appeared, and fails.

**Test.** `bugs/cases/s2627_two_wrapping_keys_of_one_name.py`.
