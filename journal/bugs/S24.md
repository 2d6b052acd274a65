# S24: with two sites, a restarted node hands over no key while the other is down

**Found by** a model testing the core. **The behaviour stays, and the manual is corrected.**

**How it showed.** The manual said that keys can be collected while the master's node is down. In a network of two sites, the slave's node restarted meanwhile, and answered `catching_up` for keys on its own, current disk. With one relay up it served them.

**Cause.** Its only witness is the master's node, and a node that hears no witness cannot tell its disk from an old one.

**Why it stays.** An old disk would hand over keys that are finished, and SKIP has no mark for a repeat. No key is lost: they are served once a witness answers.

**Change.** [The protocol's table of failures](../../docs/protocol.md) states the exception, and advises an arbiter.
