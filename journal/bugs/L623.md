# L623: a recovery node gives a retry a key that has expired

**Found by** a model checking a record of clients' calls.

**How it showed.** The site was recovered and came back. A retry at the end of its key's lifetime got 200, and the slave 400 within 12 ms.

**Cause.** The recovery node asks the key's destination or keepers. They cannot see a key issued, and so give it 10 minutes more than its source does.

**Fix.** The source first has each of them store that the key is withdrawn, and ends it 4 s after the last has. Asking the site as well would not do, since a cut can hide it from the recovery node alone.

**Test.** `no_retry_gets_a_key_that_its_site_is_about_to_end` in `crates/lab/sim/tests/scripted/recovery/estates.rs`.

**Cost.** A recovered master's keys with tokens expire about 5 s later, not while a holder is silent, and not before `finalise`.
