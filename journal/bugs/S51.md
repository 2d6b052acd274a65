# S51. While a removal was held back, `apply` made only the retiring half of a rewiring

- **Found by** a model testing the fixes to `admin`. It came from [A33](A33.md)'s fix.
- **How it showed.** A site's old link was retired and its new one was not added, so it got `shortage` until the removal could go ahead.
- **Cause.** Every link that a change left out counted as a revocation.
- **Fix.** Only a link that `retire-link` names goes ahead.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `nothing_but_a_revocation_gets_past_a_removal_that_is_held_back`.
