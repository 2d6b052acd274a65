# W2124: `doctor --config` passes some machines that are short of CPU

**Found by** a model that put its verdicts beside timed rekeys on a starved core. [The figures](../decisions/diagnosis.md#doctor-beside-a-drill) have both cases.

**Cause.** Stalls counted only if they filled five seconds, however long each was. And the formula had two wakes for a call, where there are three.

**Fix.** Two stalls of over 200 ms are a risk, and a call counts three wakes.

**Test.** `bugs/cases/w2124_doctor_passes_a_host_that_keeps_stalling.py`, for the stalls.
