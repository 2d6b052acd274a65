# A370: a power cut during an upgrade took away the way back

**Found by** a model's trial with the real 0.2.0 programs, before release.

An upgraded machine took a refused connection to mean that the other had been stopped for the upgrade. So waiting standbys that booted first after a power cut converted their folders with no `finalise`.
Release 0.2.0 then refused those folders, and its machines waited for their standbys, so no site served. A firewall that rejects connections also made a standby convert.

Silence is now no evidence. A machine converts unasked only when its partner and most machines finish a handshake that 0.2.0 cannot, and none hangs up. Each gives that word only after it has looked for old machines itself.

**Test.** `a_machine_converts_unasked_only_once_its_partner_and_most_others_answer`, in the process tests.
