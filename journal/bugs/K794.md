# K794: a tunnel is no longer guarded once its file is bad, or has dropped it

**Known issue.** Tunnel traffic leaves in clear after a bad `tunnel.toml` at boot. A WireGuard key outlives `max_age_s` when both files drop its tunnel.

**Found by** a model reading the journal against the code.

**Cause.** The guard and the agent know only the present file.

**Fixed in part.** A lease now ends by the calendar too ([K741](K741.md)), which should cover a suspension. No machine was suspended to show that.

**Fix to try.** Keep the last good rules on disk, for `--guard`. Save each key's device with it, and stop a saved tunnel that the file no longer has.

**Tests.** `bugs/cases/k794_tunnel_outlives_its_file.py`.
