# A38. A `retire-node` that lost a race to `renew` held up every later change

- **Found by** a model testing the operator's commands. It came from [L44](L44.md)'s fix.
- **How it showed.** One directory renewed a node while another retired it, and lost. `pull` then exited with 1, and later changes with 2, since "no active machine of its node answers". Only `--force` ended it.
- **Cause.** The machine had been told, so it had no role, and such a machine could leave only if an edition revoked its key. The lost retirement revoked the old key, and the machine showed the winner's new one.
- **Fix.** A machine also counts as told if an edition that it holds, in force or aside, retires its node.
- **Test.** `held_back::a_retirement_that_loses_to_a_renewal_holds_up_no_later_change`, where `enrol` exited with 2 before the fix.
