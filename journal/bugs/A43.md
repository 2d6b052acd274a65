# A43: a name that was enrolled again while its site waited after the upgrade kept the revoked holder's keys

**Known issue.** A name that is enrolled again while its site waits after the upgrade keeps a revoked holder's key, if the first start could not note the revocations and the machine restarts.

- **Found by** [A35](A35.md)'s test, which failed in half of its runs once nodes' files were in memory.
- **How it showed.** A name was revoked at the upgrade, and enrolled again before its site's two machines had agreed which is active. A slave then got the revoked holder's key with 200.
- **Cause.** Keys of earlier formats are given the revocation counts in force when their node first runs. A machine of a pair takes changes before that, for as long as it waits.
- **Fix.** They are given the counts with which the machine was upgraded. At first those were the counts at the process's start, and a restart during the wait brought the bug back, as the test showed.
  The start that migrates a data folder now notes them there, in `revocations-at-upgrade.json` (`crates/site/node/src/upgrade.rs`).
- **Open.** The same restart, if that file could not be written, which the log says, or the first start was killed just before it wrote it. The changelog's step for names that were enrolled again covers that.
- **Test.** `upgrade::a_name_that_is_revoked_at_the_upgrade_leaves_no_key_to_its_next_holder` keeps the site waiting, and restarts it.
  The open case is `upgrade::nor_does_it_if_the_first_start_could_not_note_the_revocations`, which is expected to fail. It deletes the file before the restart.
