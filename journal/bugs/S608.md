# S608: a dead former recorder stops every call with a token at the recovery node

**Fixed.** The site and its recorders are asked side by side. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model testing the core.

**What happens.** After a recovery, each `enc_keys` with an `Idempotency-Key` gets `catching_up` at the recovery node, even for a new token. That lasts for as long as one relay is down, although the site's last recorder ran throughout, and the site itself is back and ready. Calls with no token are served.

**Trigger.** Two plain kills. The site's recorder dies, and the site names another. A second later the site goes silent for long enough to be recovered. The window lasts until the site's next view, which is up to about 4 s.

**Promise broken.** Such calls get 503 only "until the site is back", and only "if a recorder may have lost the site's record" (`docs/recovery.md#limits`). A pair is served again once its own nodes are up.

**Cause.** In `crates/site/core/src/`:

- `machine/choice.rs:195` (`plan`) asks for no view when the new recorder's copy becomes whole. So the dead one stays in `former`, and `succession.rs:162` (`recovered`) puts it in the recovery.
- `machine/recovery/bequests.rs:66` (`poll`) asks the recorders strictly in turn, oldest first. It passes only one that is retired or gone. It turns to the site only after every recorder has *answered*, so silence stops it for good.

**The same mistake elsewhere** (read, not run).

- The recovery node fetches no wraps either. So while the site is down, no key within it can be collected, although the last recorder has them all.
- It also happens with a single recorder, if that is down when a recovery node starts late or with an empty disk, even long after the site has returned.
- A recorder that `remove-standby` has taken away is waited for too (S614).

**Fix to try.** Ask the recorders and the site side by side. Take the estate as whole once the site, or a last recorder with a whole copy, has given all its pages. Drop a former recorder from the view as soon as the copy is stored.

**Runs.** `s608_dead_former_recorder.py`: shown in 3 runs of 3. The control held.
