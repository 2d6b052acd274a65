# K1114: a gateway with an empty disk sends one key under two IDs

**Closed.** The form is in the foreign name's signed enrolment, and only a revocation changes it. No book or setting is read for it after `finalise`.

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** No key is [used twice](../../README.md#promises), and a pair [keeps the form of its first key](../../docs/gateways.md#set-one-up).

**How it showed.** Alice gets a key under a token, and Zoe collects it. The gateway comes back with an empty disk and `version_4_ids = true`, and cannot yet connect to Alice's node. Her retry gets 503, but Zoe then collects the same bytes under the version 4 ID. In a second script the cut ends, the gateway restarts, and a new token gets only `peer_unreachable`. Neither shows with the setting unchanged.

**Cause.** It is a remainder of [K1012](K1012.md). `label` (`crates/site/gateway/src/bindings.rs`) and `check_no_alias` (`export.rs`) read only this machine's book, whether or not it has caught up. `bind` then stores the wrong form there, and `merge` never replaces it. So a later run exports in that form first, and refuses the retry as an alias.

**Fixed in part.** Unless a gateway is one machine that has caught up, both functions ask the other books first (`recall`), and nothing is sent until the master's node or a whole gateway has answered.

**Not chosen.** Storing the form before the export: a pair whose peer refuses version 8 could then never be mended by the setting. Waiting for every book: one dead machine would stop each new pair.

**Cost.** At a gateway of two machines, or one that is catching up, an export under a token waits for one more errand, as does a pair's first in each run. That was not timed alone.

**Fix.** `version_4_ids` is a term of the enrolment. `finalise` asks each gateway which form its pairs have, and signs that with the new formats. It refuses a name whose pairs differ, or whose gateway cannot say, even with `--force`. Until then release 0.4.0's rule holds, with this bug. Afterwards `--check` refuses a `gateway.toml` that asks for what an enrolment lacks. The errand under **Cost** goes.

**A race.** Two operators could still enrol one name at once with different forms, and the gateway then changed form with the edition. So an enrolment with version 4 IDs also revokes the name once. Revocations hold whoever wins, and keys and tokens belong to a count of them, so the other enrolment ends as any revoked one does. Two such enrolments at once revoke each other. A hand edit of the form is refused, and no export looks for its other ID after `finalise`.
Noting the form in the register lost: each pair's first export would have had to hear every gateway.

**Tests.** `a_pair_keeps_its_form_although_every_book_is_lost` and `finalise_is_told_the_form_that_each_pair_has` (`crates/site/gateway/src/search/stories.rs`), `it_finds_k1114`, `two_enrolments_of_a_foreign_name_with_different_forms_never_share_a_count` (`crates/keybraid/tests/processes/races.rs`), and `bugs/cases/k1114_empty_gateway_sends_a_second_id.py`.
