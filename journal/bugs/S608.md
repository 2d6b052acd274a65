# S608: a dead former recorder stops every call with a token at the recovery node

**Found by** a model testing the core.

**How it showed.** The recorder died, and the site a second later. Every call with a token got `catching_up` at the recovery node, even once the site was back.

**Cause.** The view still named the dead recorder, and the recovery node asked recorders strictly in turn, and the site last.

**Fix.** A guarded site drops a former recorder from its view as soon as the new one has a whole copy. The recovery node asks all side by side, and a later giver's deed wins. The site's pages suffice. It gives them only once its keepers have answered, if its recorder may have forgotten too.
The last recorder's `is_whole` is not enough by itself: it can also mean that this one was owed nothing.

**Test.** `a_dead_former_recorder_holds_up_no_token_and_no_wrap` and `a_site_that_is_back_answers_for_a_recorder_that_is_down` in `crates/lab/sim/tests/scripted/recovery/recorders.rs`.

**Cost.** One more view for each change of a guarded site's recorder.
