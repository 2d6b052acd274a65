# W3802: a retry can get a new key if both of its site's disks go back, and the first machine to lead then dies

It is past the fault budget, and no ID is used twice.

**Found by** the fault search, on seed 2199117455849, and traced by a model.

**Promise.** RTY1, for as long as the recorder's disk is whole.

**How it showed.** Node 1 serves a token at 10.73 s, and its recorder stores that. At 10.81 s both machines go back to disks from 10.55 s, which the witnesses cannot notice. The first machine seals the recorder, fetches the token, proposes a view with its partner as standby, and is killed before its first commit. The partner takes over at 11.33 s, and a retry gets another key. The seed's changes of witnesses play no part.

**Cause.** A run that the view names was spared the recorder, since a member has every commit. But what the first machine had fetched was in no commit yet. So the partner led from its old disk, and its copy of the facts then erased the token at the recorder too.

**Fix** (`machine/roles/waiting.rs`). A member is spared only if its disk's last commit is by one of the view's members. Otherwise it seals the recorder, as a restarted site does.

**Elsewhere.** The recorder's word on lately delivered keys comes with the same answer, so it was lost likewise, and is mended too. An heir always seals.

**Cost.** A takeover before the view's first commit has reached the standby takes a round trip to the recorder, or a second more if that is silent.

**Tests.** `and_then_the_first_machine_to_lead` in `crates/lab/sim/tests/scripted/standbys/fire.rs`, which failed without the fix, and the seed in `crates/lab/sim/tests/search.rs`.
