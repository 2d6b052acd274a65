# K4: devices that went to another relay had their pad used twice

**Found by** a model testing the link devices.

**How it showed.** A relay was retired, and its devices went to its successor. They repeated old keys, which the far node took in again.

**Cause.** Spent IDs were looked up by peer, and the successor was a new one.

**Fix.** That of [K3](K3.md).

**Cost.** As for K3. If both ends of the devices go to new nodes, neither remembers, so empty the devices first.

**Test.** `habits::devices_that_go_to_another_relay_have_their_repeats_left_out`.
