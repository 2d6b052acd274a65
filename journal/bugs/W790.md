# W790: after a restart, an ID with other bytes is called `relayed`, so the two ends differ

**Known issue.** After a restart, an ID with other bytes is called `relayed`, so the two ends differ. Errands rest on TLS alone. Read, not run.

**Found by** a model reading the journal against the code.

**Where.** `import.rs:28,75`, at `39c58c8e`.
