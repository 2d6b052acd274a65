# W1190: in a race, a home and its recovery node both issue to one master

**Known issue.** While two operators' changes race, an application that one of them gave a recovery node can be served there and at its home at once, so its IDs fall. The other change must begin a later stay at that home, which is then silent for a few seconds.

**Found by** a model reviewing changed checks. Seed 2 of `l684_several_operators_at_random.py` failed once with "anna's ID fell", on a busy host. It makes the same two changes, so a stall of west is the likely trigger there. That run was not traced.

**Promise broken.** A recovered application's IDs rise (`docs/recovery.md`). No machine is bad.

**Trigger.** Alice has been recovered from west. One operator gives Anna, at west, `recovery = "east"`, and every node but west takes that. Later another runs `evacuate west --back`, which only west takes. Before anyone runs `pull`, west restarts slowly. East and west then both answer Anna's `enc_keys` with keys.

**Cause,** by reading. A recovery covers every stay at its home with a stamp up to `up_to` (`Recovery::covers`, in `crates/site/core/src/recovery.rs`). That is the highest stamp in the home's own edition: here Alice's new one. It takes the home to know every lower stamp, which holds only along one line of editions. East takes Anna for recovered. West knows of no recovery node for her, and serves on.

**Fix to try.** Have the home name the stays or the edition that it guards, and cover only those.

A recovery node that issued nothing during a race would stop a lost site's applications until `pull`, which [L684](L684.md)'s test rules out. Nothing has been built.

Until this is fixed, `may_be_w1190` in `l684_several_operators_at_random.py` lets an ID fall between two nodes with different editions, if one has the `recovered` alarm. Delete it with the fix.

**Test.** `bugs/cases/w1190_home_on_a_losing_edition.py`. Its control signs the two changes in the other order.
