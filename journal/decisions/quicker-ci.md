# A quicker CI

`.ci/run` took 1,070 s on 32 cores, one step after another. Most of that left cores idle: installing tools, and scripts that wait on real clocks.

Now installing and linting, Clippy and the build run side by side. Then the Rust tests take three quarters of the cores, and the browser, the audit and the scripts of bugs the rest. Below 16 cores those two take turns. No check was dropped.

- **Not taken:** one process for each test, with another runner. CI must run the README's own command.
- **What failed:** the first version passed although a job had failed. In Bash, `wait` on a background pipeline that has already ended gives only its last command's status. Each pipeline is now in a subshell.

## Two thirds of the cores for the scripts

On 20 cores in place of 10, the scripts of bugs took 320 s, where 840 had been computed. That is one line of `.ci/run`: `script_cores` takes `2*third`.

It was undone. In one of three runs, P4's `bulk_calls_beside_two_that_wait_for_a_hung_node` got `overloaded`. It then held in 20 of 20 runs, as it did on 0.4.0, and its code had not changed.
The cause is not proved. A bystander waits up to 90 ms for room that is freed after 80, so a short stall would do it, and stalls [rise with our own load](checks-on-a-stalling-host.md). Widen that margin in `large.rs`, and get five clean runs, before trying again.
