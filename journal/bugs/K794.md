# K794: a tunnel is no longer guarded once its file is bad, or has dropped it

**Found by** a model reading the journal against the code.

**Cause.** The guard and the agent know only the present file.

**Fixed in part.** A lease now ends by the calendar too ([K741](K741.md)), which should cover a suspension. No machine was suspended to show that.

**Fix.** A running agent keeps a copy of its file, which `--guard` uses if the file is bad. Each saved key names its WireGuard peer, and an agent whose file lacks that peer replaces the key with a random one.

**Cost.** The agent writes to `/var/lib/keybraid-tunnel`. A tunnel can no longer be handed back to WireGuard under the agent's last key.

**Test.** `bugs/cases/k794_tunnel_outlives_its_file.py`, which showed the bug before the fix.
