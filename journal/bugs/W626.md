# W626: a retry gets a final 400 if the recorder has only part of its batch

The same bug as [W603](W603.md), whose page says where it stands.

**Found by** a model checking a record of clients' calls.

**What happens.** A good `enc_keys` with a token, which no node has ever served, gets 400 at the recovery node: `one or more keys specified are not found on KME`. Our clients take that as final (`Rejected`). By the code the token stays so for the keys' lifetime. No key is lost.

**Trigger.** A site is lost while a batch's deeds are on their way to its recorder. They go in entries of 8 KiB, so a batch of wrapped keys takes several. The script widens the window with a line of 1 Mbit/s. No machine is bad.

**Promises broken.** REC1, REC3, SVC5, SVC12 and SVC16: a call that is in range gets a final error, and not keys or a 503.

**Cause.** `Session::poll` (`crates/site/core/src/machine/recorder/session.rs`) splits one call's deeds over entries, and the recorder enters each as it comes (`recordings.rs`, `enter`). `replay_inherited` (`stock/salvage.rs:52-53`) finds fewer keys than `request.count`, and returns `Replay::Gone`, which is meant for a batch that has been partly collected. `service/issue.rs:39` makes that a 400.

**The same mistake elsewhere.** By the code: `Ledger::replay` (`stock/ledger/retries.rs:209-210`), when a lone machine loses power or its disk in mid-call and recalls part of the batch. There the deposits may fill the gap.

**Fix to try.** Have the recorder hold entries back until the one that ends their group, so that it has a call's deeds all or not at all. A new recorder's copy must then not split a call that is unanswered either. Or put each key's place and its batch's size in the deed, and whether a reply has been backed: a batch with deeds missing, and none finished, was never answered, so its token is new.

**Runs.** 3 of 3. The control, in which the site is lost just after the call, held.
