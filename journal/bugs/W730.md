# W730: two refusals at a standby that is cut off become one long episode, although the pair was served between them

**Found by** a model testing storage.

**What happens.** A standby is cut off, and Alice tries it twice, 22 s apart. In between she rekeys at the active machine every second, with no miss. The report has one episode for the whole time, and an availability of 16% to 19%.
By reading, one try at that machine in every 10 minutes gives 0%.

**Trigger.** One machine of a site is out of step but still answers callers, as in a cut.

**Promise broken.** `docs/history.md`: an episode "ends once the caller has been served and 5 s have passed with no refusal" (TRL19).

**Cause.** A machine learns that a pair was served only from the entries that it commits (`crates/site/node/src/history/notes.rs:44`; `history/src/tally.rs`, `partner_served`). One that is cut off sees none, so `Latest::lasts` gives 10 minutes, and the sheet keeps one span.
The report cannot split that (`operator/report/src/episodes.rs`).

**The same elsewhere (by reading).** A caller that is refused at a cut-off home and served at its recovery node or new home. And a retry under an `Idempotency-Key` adds no entry, so it never counts as being served.

**Runs.** 2 of 2. The control, in which the standby is in step between the refusals, held.

**Fix.** A machine that does not serve ends each piece of an episode after 5 s. The report joins pieces that are further apart only if no machine of the site served in between.

**Test.** `a_machine_that_does_not_serve_cannot_say_that_a_pair_went_without`, `refusals_far_apart_are_one_episode_only_if_no_machine_served_in_between`, and the script.

**Not changed.** A replayed retry makes no entry, so it does not end an episode.
