# K2445: the directory keeps each mask in the clear although the machines use an HSM

**Known issue.** So do its backups. The buffers of TLS and of messages are not wiped either.

**Found by** a model listing what release 0.5.0 left open, in the limits of `docs/hsm.md` and the threat model.

**Cause.** A replacement needs its node's first mask, and the directory has no token to wrap it with. A thief who also has a wrapped key and both of its pads can open that key.

**A fix to try.** Wrap the directory's masks with a key in the CA's token. For the buffers, wipe memory as it is freed.

**Test.** `bugs/cases/k2445_masks_in_the_directory.py`. None shows the buffers. A search of both nodes' memory, 7 s after 64 keys had been finished, found none of them, raw or in base64. It did find a key that was waiting.
