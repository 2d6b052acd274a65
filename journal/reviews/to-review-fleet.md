# Changed checks: changes at scale

| Check | Change |
|---|---|
| `bugs/cases/p195_revocation_in_a_whole_edition.py` | Its case, a guaranteed application, is fixed and is now a test in `editions/deltas.rs`. The script shows the part of P195 that is still open. |
