# S3. Only the first of three arbiters voted, and retired voters were kept

- **Found by** a model testing the operator's tools.
- **How it showed.** Losing one arbiter and one machine stopped a site. After arbiters were retired, no site was covered.
- **Cause.** A list without standbys was never improved, and only an added node or a standby led to a new choice.
- **Fix.** Any change of nodes, links, standbys or hosts chooses again for each node whose list has a gone member, is empty, or survives less than it could.
- **Not taken.** Choosing at every save, which would undo a list that an operator has typed.
- **Cost.** Lists change more often.
- **Test.** In `crates/keybraid/tests/processes/voters.rs`: `every_arbiter_votes_and_a_retired_witness_is_replaced`.
