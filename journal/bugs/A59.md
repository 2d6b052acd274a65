# A59: `audit verify` passed an export by anyone

**Found by** a model reviewing the defaults. With no CA, it said "signed by node" and exited with 0. So did `audit query --export`.

**Fix.** An export whose author is not proved passes only with `--allow-unsigned`. Both commands still print what they find, and exit with 1.

**Test.** `audit.rs`, among the process tests, runs both with no CA.
