"""Keys that hold up `remove-standby` "stay for up to `key_lifetime_s`" (docs/standbys.md), and it says to run it again.

The second machine is active, and one key between Alice and Amy is never collected. The operator repeats the command for three
lifetimes. In the control the first machine is active.
"""

from bugs.rig import Faults, bug, deploy, now, sites, stage

LIFETIME_S = 20


@bug("S69", "open", "still refused", seconds=80)
def the_second_machine_is_active(control: bool) -> Faults:
    with deploy(sites(60, west=["alice", "amy"], standbys=["west"])) as net:
        net.set_limits("west", "north", "south", "east", key_lifetime_s=LIFETIME_S)
        if not control:
            net.must("hand-over", "west")
        net.caller("alice").issue("amy")
        until = now() + 3 * LIFETIME_S
        while (done := net.admin("remove-standby", "west")).returncode:
            stage("second copy of 1 keys" in done.stderr, done.stderr)
            if now() > until:
                yield "the removal is still refused after three lifetimes of its one key"
                return
