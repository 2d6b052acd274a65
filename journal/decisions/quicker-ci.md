# A quicker CI

`.ci/run` took 1,070 s on 32 cores, one step after another. Most of that left cores idle: installing tools, and scripts that wait on real clocks.

Now installing and linting, Clippy and the build run side by side. Then the Rust tests take three quarters of the cores, and the browser, the audit and the scripts of bugs the rest. Below 16 cores those two take turns. No check was dropped.

- **Not taken:** one process for each test, with another runner. CI must run the README's own command.
- **What failed:** the first version passed although a job had failed. In Bash, `wait` on a background pipeline that has already ended gives only its last command's status. Each pipeline is now in a subshell.
