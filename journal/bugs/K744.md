# K744: with over 40 local subnets, a valid tunnel.toml gets no firewall at all

**Known issue.** With over 40 local subnets, a valid tunnel.toml gets no firewall at all.

**Found by** a model trying what others' public reports describe.

**What happens.** `tunnel --check` says "is valid". `--guard` fails with nft's "Invalid argument" and writes no table, so the traffic of **every** tunnel in the file leaves in clear while its device is down. The agent writes the same table, so it cannot start, and IPsec then never comes up.

**Trigger.** No fault. A child has 50 subnets of /25 in `local_ts`, and a /16 as `remote_ts`. Or a WireGuard tunnel has as many in `except`: 30 of /27 work, and 41 fail.

**Promise.** TUN8 and TUN10. K381's page leaves only an unreadable or invalid file as a limit.

**Cause.** crates/tunnel/src/devices/rules.rs:75 and 98 put one `daddr !=` for each subnet in a single rule, and the kernel takes at most 128 expressions in one. Line 74 also counts a subnet as inside the far one by its length alone, so subnets that need no exception get one.

**Fix to try.** Use named interval sets with `auto-merge`, or a chain that returns for each exception. Test for true containment. Have `--check` run `nft -c` where it can.

**Runs.** 3 of 3 for both kinds, and once by hand. The control, with ten subnets, holds. A `--check` that refuses the file passes.
