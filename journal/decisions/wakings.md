# What a waking costs

**Problem.** Tidewater takes 1.65 ms of CPU for a rekey, where a busy hub takes 0.14. The aim was 0.85 of that from the code alone.

The measurements follow.
