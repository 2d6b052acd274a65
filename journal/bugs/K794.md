# K794: tunnel traffic leaves in clear after a bad `tunnel.toml` at boot

**Known issue.** Tunnel traffic leaves in clear after a bad `tunnel.toml` at boot. A key outlives `max_age_s` across a suspend, or when both files drop its tunnel (the pages of K180, K380 and K381).

**Found by** a model reading the journal against the code.
