# W10. Five slips in `admin`

- **Found by** a model testing the operator's tools.
- **How it showed.** `apply` revoked an application for its other Unicode spelling, and `cap` did not find it. `revoke` waited while somebody's `apply` asked a question. A device could be added twice. `replace-witnesses` took a node that answered to have stopped.
- **Cause.** Names were looked up as typed, `apply` asked under the directory's lock, and the last two were not checked.
- **Fix.** Typed names are turned into the directory's spelling on entry. `apply` asks without the lock, and refuses if the changes are no longer those that it showed. See [L17](L17.md) for the device. `replace-witnesses` refuses a node that answers.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `either_spelling_of_a_name_is_that_name`, `a_question_holds_up_no_other_change_and_its_answer_is_for_what_was_shown`, `a_node_that_answers_is_not_taken_to_have_stopped`.
