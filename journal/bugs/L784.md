# L784: a gateway ignores a raise of the lifetime, so a relayed key gets 400

**Known issue.** A gateway ignores a raise of the lifetime, so a relayed key gets 400.

**Found by** a model reading the journal against the code.

**Where.** `holders.rs:28`, `import.rs:100`, at `39c58c8e`.
