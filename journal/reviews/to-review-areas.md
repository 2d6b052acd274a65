# Checks changed with areas

| Check | Change |
|---|---|
| `a_hundred_seeds_with_areas_break_no_promise` (new) | Its seed 64 is the trial of `LINE_SEEDS + 64` on an undivided map, and has that seed's mark for P140. |
| `every_recipe_gives_valid_files_at_its_supply` | It leaves out `continent`, whose links break its limits and which has its own tests. It also draws the new `takeover` fault, so its 64 cases differ. |
| `threads` (new) | It required more early turns than batches. There are no batches now, so it requires that some turns overlapped. |
