# L520: a backup left out the masks

**Found by** a model's trial of backups on real processes, before release.

`restore` made each `mask.key` afresh, which gave another mask if the CA had changed or kept its own key. A lone node that was replaced from that directory then answered `catching_up`
for the acknowledged keys between its own applications, until the lost directory's file was put back. A backup now holds each bundle's mask.

`pull` still brings no secret, so the [manual](../../docs/operations.md#several-operators) says to copy a mask that another copy of the directory made.

**Test.** `a_restored_bundle_has_its_mask_although_the_ca_has_changed`, among the process tests.
