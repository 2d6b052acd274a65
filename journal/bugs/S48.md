# S48. Voters could be retired from under a lone machine

- **Found by** a model testing the operator's commands.
- **How it showed.** With its standby dead, a site lost three of five voters to `retire-node`. Its next restart stopped it, and `status` still counted the retired voters.
- **Cause.** A site moves to new voters only while both machines are in step, and no check looked at the votes that a node holds.
- **Fix.** A running node is not retired if that leaves such a site with no majority of its list. `status` counts a retired voter as lost.
- **Cost.** Each site with a standby is asked. One that does not answer holds nothing up.
- **Test.** In `crates/keybraid/tests/processes/voters.rs`: `a_voter_is_not_retired_from_under_a_lone_machine`.
