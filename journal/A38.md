# A38. A `retire-node` that loses a race to `renew` holds up every later change

- **Found by** a model testing the operator's commands. It came from [L44](L44.md)'s fix. **Open,** but for revocations.
- **How it shows.** One directory renews a node while another retires it, and loses. `pull` then exits with 1, and later changes with 2, since "no active machine of its node answers". `sync --force` ends it.
- **Cause.** The machine has been told, so it has no role, and such a machine may leave only if an edition revokes its key. The lost retirement revokes the old key, and the machine shows the winner's new one.
- **Fixed so far.** Revocations go ahead of it ([A33](A33.md)).
- **Fix to try.** Count a machine as told if any edition that it holds, in force or aside, retires its node.
