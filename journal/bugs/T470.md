# T470: the example scripts stopped strangers' processes as they ended

**How it showed.** A node in one test logged `stopping`, though nothing in that test sends a signal. In the same second, `examples/runbooks.sh upgrade` had ended elsewhere on the machine.

**Cause.** The scripts cleaned up with `jobs -p | xargs kill`. In a script, `jobs -p` also lists jobs that have ended, and a busy machine reuses their numbers within a minute.

**Fix.** They use `jobs -pr`. In CI, each step that starts nodes also has process IDs of its own.
