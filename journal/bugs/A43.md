# A43: a name that was enrolled again while its site waited after the upgrade kept the revoked holder's keys

- **Found by** [A35](A35.md)'s test, which failed in half of its runs once nodes' files were in memory.
- **How it showed.** A name was revoked at the upgrade, and enrolled again before its site's two machines had agreed which is active. A slave then got the revoked holder's key with 200.
- **Cause.** Keys of earlier formats are given the revocation counts in force when their node first runs. A machine of a pair takes changes before that, for as long as it waits.
- **Fix.** They are given the counts with which the machine was upgraded. At first those were the counts at the process's start, and a restart during the wait brought the bug back, as the test showed.
  The start that migrated a data folder then noted them in a file there, which a failed write or a kill could leave out.
  Now the conversion to format 6 writes them into each stock's terms, in the transaction that changes the format (`crates/site/store/src/convert.rs`). It reads that file if a folder of format 5 has one.
- **Test.** `upgrade::a_name_that_is_revoked_at_the_upgrade_leaves_no_key_to_its_next_holder` keeps the site waiting, and restarts it with no such file.
