# A43: a name that was enrolled again while its site waited after the upgrade kept the revoked holder's keys

- **Found by** [A35](A35.md)'s test, which failed in half of its runs once nodes' files were in memory.
- **How it showed.** A name was revoked at the upgrade, and enrolled again before its site's two machines had agreed which is active. A slave then got the revoked holder's key with 200.
- **Cause.** Keys of earlier formats are given the revocation counts in force when their node first runs. A machine of a pair takes changes before that, for as long as it waits.
- **Fix.** They are given the counts with which the process started.
- **What is left.** A machine that takes such a change and restarts before its node has ever run. The changelog's step for names that were enrolled again covers that.
- **Test.** `upgrade::a_name_that_is_revoked_at_the_upgrade_leaves_no_key_to_its_next_holder` now keeps the site waiting.
