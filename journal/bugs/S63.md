# S63: a removal dismissed a site's only machine, if the partner had stopped during the export

- **Found by** a model testing the operator's commands. It is another case of [L56](L56.md).
- **How it showed.** The partner got SIGTERM while a long trail was exported, and handed over to the machine that `replace` then revoked. And after a minute the partner's vote lapsed, so a second operator could remove that one too.
- **Cause.** Only a last machine was held and checked again. Nothing looked at a partner between its winning the vote and the save.
- **Fix.** The partner must be active, and is told again to keep the vote, every 2.5 s and just before the save. Otherwise the removal is called off.
- **Cost.** A `stand-alone` event in the partner's trail for each order.
- **Test.** `a_machine_does_not_leave_if_its_partner_has_stopped_during_the_export` in `processes/last_copies.rs`.
