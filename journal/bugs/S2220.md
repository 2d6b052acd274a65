# S2220: SIGTERM while the standby was held up stopped the site

**Found by** a model reading the code, on a wrong guess at why [K677](K677.md)'s script had failed in CI.

**How it showed.** The standby was paused until 300 ms after the active machine got SIGTERM. That exited as the sole member, and the standby gave `catching_up` until it was started again.

**Cause.** A stop lasted 100 ms, whether or not the hand-over had happened. [S58](S58.md) and [S59](S59.md) only made the hand-over quicker.

**Fix.** A stopping machine stays for up to 20 s more, while its partner is connected and the last view names it as the active one. At first that was 2 s, which a stall or a copy could outlast.

**Cost.** A stop takes those 20 s if the partner is connected and cannot take over. A machine that is alone serves meanwhile. It cannot wait for ever, since Kubernetes kills a pod after 30 s. So a longer stall still needs `take-over`, or a restart of the stopped machine. The simulator's stops still last 100 ms, which is the harder case.

**Test.** `bugs/cases/s2220_sigterm_while_the_standby_stalls.py`. It failed in 4 of 4 runs without the fix, and its stall of 3 s failed with a wait of 2.
