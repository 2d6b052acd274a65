# A39: the upgrade left a revoked auditor's earlier certificate working

**Found by** a model testing the upgrade. It is another case of [A6](A6.md).

**How it shows.** Under an earlier release an auditor was renewed, and then revoked. After the upgrade her first certificate still reads the admin API, if her name had been added again or the directory came from a backup.

**Cause.** Those releases revoked only the last key, by its fingerprint, and stored no name with it. The upgrade finds the name in the folder that was left behind. A backup lacks that folder, and `add-auditor` overwrites it.

**No fix is possible from what was stored.** Such a directory is the same as one in which some other key was revoked, and an auditor rightly holds an earlier certificate.
Accepting only each listed auditor's present key would shut out those who were renewed, or certified by an outside CA, as the manual allows.

**Instead,** the changelog has the upgrade step: give such a certificate to `revoke-cert`.
