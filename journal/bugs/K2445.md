# K2445: the directory keeps each mask in the clear although the machines use an HSM

**Known issue.** So do its backups. The buffers of TLS and of messages are not wiped either.

**Found by** a model listing what release 0.5.0 left open, in the limits of `docs/hsm.md` and the threat model.

**Cause.** A replacement needs its node's first mask, and the directory has no token to wrap it with. A thief who also has a wrapped key and both of its pads can open that key.

**Why it stays.** With the CA's key in a file, each mask [is derived from that](../../crates/operator/cluster/src/deployment/masks.rs), so wrapping or deleting the directory's copy would pass the test and hide nothing. With the CA in a token, a fix needs a wrapping key there, and the token for each `sync` or `replace` that sends a mask. That is a new setting, and breaks the rule that only commands that issue a certificate need the token. No code was tried. For the buffers, memory could be wiped as it is freed.

**Test.** `bugs/cases/k2445_masks_in_the_directory.py`. None shows the buffers. A search of both nodes' memory, 7 s after 64 keys had been finished, found none of them, raw or in base64. It did find a key that was waiting.
