# L2: a slave that is killed in mid-reply loses its key

**Found by** a model testing the delivery of keys.

**How it showed.** A slave read one byte of the reply and was killed. After its restart the key got 400.

**Cause.** As in [L1](L1.md): reading one byte emptied the socket, so the kernel closed in order.

**Fix.** That of L1.

**Test.** That of L1.

The script that first showed it closes 10 ms after asking. If the reply is later than that, Python raises an error in the script's own close. With that error caught, all 80 retries were answered rightly.
