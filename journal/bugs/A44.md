# A44: after a colleague's renewal and a `pull`, `revoke-cert` left an auditor her access

- **Found by** a model testing revocation. It is another case of [A6](A6.md).
- **How it showed.** `revoke-cert auditors/eve/auditor.pem` exited with 0, and she went on reading the trail with the certificate that another copy of the directory had given her.
- **Cause.** Only an auditor's latest key ended the name's access. `pull` brings the record of that key and not the certificate, so the file was no longer the latest.
- **Fix.** The certificate in the directory's own folder ends the access too. For any other that does not, the command says so.
- **What lost.** Sending auditors' certificates in editions would let a copy that was already stale sign its file as the latest.
- **Test.** `an_auditor_whom_a_colleague_has_renewed_is_shut_out_by_the_file_in_ones_own_directory` in `processes/certificates/revocations.rs`.
