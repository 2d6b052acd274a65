# L620: a home that comes back erases the key that a retry got at its recovery node

The same bug as [L600](L600.md), whose page says where it stands.

**Found by** a model checking a record of clients' calls.

**What happens.** A master gets a key with 200, and its slave then gets a final 400 for it, about 10 s after the master's home has returned. The lifetime is the default hour.

**Trigger.** No machine is bad, and every step is the manual's.

1. An `enc_keys` with a token takes its keys and is then refused, here for one sync of 300 ms. The home stores them as `Promise::Unseen`.
2. The home is down for over 3.5 s, within 10 s of that, so it is recovered.
3. The master retries at its recovery node, and gets those keys.
4. The home starts again on its own disk.

A slow disk and then a crash is a common way for a site to fail. By the code, a SIGTERM with such a call under way stores `Unseen` too (`Service::stop`).

**Promises broken.** B1, B6, KEY1, KEY3, REC4, RTY8 and DSK2.

**Cause.** `replay_inherited` (`crates/site/core/src/stock/salvage.rs:24-65`) answers from a deed, even one with `is_unseen`, and tells neither the home nor the holder that a reply has carried the key. The holder only ships it (`stock/end/forwarding.rs:61`).
The home's next run loads the key as unseen (`stock/ledger/retries.rs:109`), and `expire_unseen` (`retries.rs:291-306`) withdraws it after 10 s, and has the destination or the keepers erase it.
S54's rule, that a run's own disk shows whether a reply has carried a key, stopped being true when a recovery node came to answer retries. L233 was the same for a second copy.

**The same mistake elsewhere.** By the code:

- A key that is already `Withdrawn` has a deed that looks as issued (`facts_of`, `stock/ledger/deeds.rs:19-32`). If the home is lost before the destination has erased it, the recovery node replays it, and the home ends it as it loads (`ledger/loading.rs`, `on_loaded`).
- L628 (run): an old disk that has the key as unseen, with `take-over`.
- L623 (run): the home also ends such a key by its lifetime, unaware of the retry.

**Fix to try.** Give up no unseen or withdrawn key of a master that has been recovered since it was issued, or that lives elsewhere: treat a recovery as `keep_what_was_given_up` treats a rival run, and clear `unseen` and `once_unseen`. It must be stored, since `evacuate --back` can come within the 10 s, or before the home next starts. The simplest safe rule is to give up nothing below the ceiling of the view's last recovery.
The seeds that lose a site should draw slow syncs just before the loss, a return, and slaves that wait.

**Runs.** `between_two_sites` and `within_the_site` each showed it in 8 runs of 8, and `after_a_pause` in 3 of 3 once the script made sure that the refused call had taken a key. The control, in which the first call is served and its reply lost, held in 3 of 3.
The recorder then met it by itself, at a site with a standby, with a cut of 6 s in place of the kill and `evacuate --back` afterwards. So no process need die.
