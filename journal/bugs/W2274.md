# W2274: `doctor` passed rare long stalls, and failed frequent short ones

**Found by** a model that put its verdicts beside timed rekeys. It passed a host that stalls for 250 ms in each 5 s, and failed one that stalls for 150 ms in each second, where no rekey missed.

**Cause.** It looked for two long stalls in only 6 s, and `--dir` did not look for them at all. And it charged a stall that came in every second to each of a rekey's six wakes.

**Fix.** [A rekey meets one stall](../decisions/diagnosis.md#a-rekey-meets-one-stall), which a check of its own adds to the commits. `--config` watches for stalls throughout, and `--dir` asks for the last minute's.

**Tests.** Those in `crates/site/history/src/timings/fitness.rs`, the last in `crates/operator/dashboard/src/diagnosis/tests.rs`, and `for_250_ms_in_five_seconds` in `bugs/cases/w2124_doctor_passes_a_host_that_keeps_stalling.py`.
