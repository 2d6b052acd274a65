# W520: advice gave a file's name as a command

**Found by** a model's trial of upgrades from each earlier release, before release.

Advice takes whatever is in backticks for a command. So `status` and the dashboard spoke of `keybraid mask.key` for two alarms, and gave `keybraid status` without its `--dir` for a third.
Only commands that name the directory are now quoted.

**Test.** `all_that_the_advice_quotes_is_a_command_for_this_network`, in `keybraid-dashboard`.
