# S644: WireGuard that restarts with its saved key passes nothing until the next rekey

**Found by** a model testing the clients.

**What happens.** After the interface is made anew from its saved settings, the agent's own firewall drops all of the tunnel's traffic until the next planned key. That is up to `interval_s`, two minutes by default. The agent logs nothing, and its metrics say `keyed 1` and no failure.

**Trigger.** Restart WireGuard with what `wg showconf` printed, as `wg-quick` does with `SaveConfig = true`. The restart must fall between two of the agent's looks, which are 2 s apart, as a quick one mostly does.

**Promise broken.** docs/tunnels.md, "A device restarts: a new key follows within seconds" (TUN18), and the meaning of `keyed` (TUN21).

**Cause.** The new interface is in group 0, so the rule of K382 drops its traffic (crates/tunnel/src/devices/firewall.rs:224). Only a change of key or a `settle` puts it in the group. `audit` compares only the peer's pre-shared key (wireguard.rs:209), which is still the agent's, so neither happens.

**The same mistake elsewhere.** From reading: anything else that resets the interface's group, such as a network manager that applies its settings again.

**Runs.** 2 of 2. The control, which restarts it from a file with another key, is back within seconds.

**Fix.** A look also reads the interface's group. Without the mark, the key counts as gone, and a new one follows.

**Cost.** One run of `ip` for each interface every 2 s.

**Test.** `bugs/cases/s644_wireguard_restarts_with_its_key.py`, which showed the bug before the fix.
