# Changed checks of supply

- `bugs/cases/p212_modest_pairs_on_bursty_links.py` runs seeds 0 to 4 in place of the default alone, with the same limit of 99%. A second case requires 90% on each.
