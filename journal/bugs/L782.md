# L782: a site with no recovery node that serves while cut off, and then loses every disk, loses those calls' audit entries, tokens and keys within it

**Known issue.** A site with a standby serves on while no recorder or keeper answers in time, and uses a sole keeper only for a slave that is known to take single-path keys. If it loses both disks meanwhile, those calls' tokens and the keys within the site are lost. Likewise a node with one machine serves on while no quorum of its witnesses answers or can store a view, and only its own disk has those calls' audit entries until a recorder has copied them. Give its applications a recovery node, and it refuses instead.

**Found by** a model reading the journal against the code.

**Cause.** A standby took the place of the recorder and of the keepers, so both copies were in one building. A site that lost its standby then had one copy of each key within it, until it had wrapped them.

**Fix.** Such a site now [records and wraps too](../decisions/recording-beside-a-standby.md), whenever its recorder and keepers answer.

**Cost.** Each key within such a site takes 2.5 times its size in link key, and is marked as single-path if there is only one keeper. A call with a token waits for the recorder's sync after the site's. Neither was measured on real processes.

**What remains.** To refuse instead would let a plain cut stop a covered site, or keep slaves from the keys that their masters already have. `one-copy` is raised for keys that are bare, but no alarm of its own for tokens.

**Why it stays.** A site that is cut off cannot both serve and have a copy elsewhere. Refusing breaks the promise that a covered site serves through a cut, and a recovery node already lets an operator choose that. The window is wider than it need be just after a recorder restarts, which is [W2400](W2400.md).

**Tests.** `crates/lab/sim/tests/scripted/standbys/fire.rs`, of which the last shows what remains, and `bugs/cases/l782_*.py`. `who_got_a_key_would_outlive_the_disk_of_a_node_that_was_cut_off` in `scripted/trail.rs` shows it for the trail.
