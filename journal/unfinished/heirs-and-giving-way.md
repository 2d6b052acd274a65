# Fixes for L95 and S95

[The patch](heirs-and-giving-way.patch) fixes [L95](../bugs/L95.md) and [S95](../bugs/S95.md). With it, the 565 scripted tests passed, 37 of the 38 searches, and 40 of the 41 scenarios.

- S60's seed goes back to its first symptom, which the patch expects.
- `a_local_shortage_is_shared_fairly_and_ends_with_its_repair` fails its first assertion. Whether the patch causes that is not known, so find that out first. L95's fix adds a write for each stock.
