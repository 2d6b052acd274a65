"""`remove-standby` waits for a busy pair's keys, which are finished a minute after they were read under a token (docs/standbys.md).

Alice and Amy rekey every second with an Idempotency-Key, as the Rust client does. The second machine has been active for over a
minute. In the control the first is.
"""

import itertools
import time

from bugs.rig import Background, Faults, bug, deploy, rekey, sites, stage


@bug("S71", "open", "is refused", seconds=140)
def the_second_machine_is_active(control: bool) -> Faults:
    with deploy(sites(60, west=["alice", "amy"], standbys=["west"])) as net:
        if not control:
            net.must("hand-over", "west")
        alice, amy, tokens = net.client("alice"), net.client("amy"), itertools.count()

        def rekey_under_a_token() -> str:
            alice.token = amy.token = next(tokens)
            return rekey(alice, amy)

        with Background(1, rekey_under_a_token):
            time.sleep(66)
            done = net.admin("remove-standby", "west")
        if done.returncode:
            stage("second copy" in done.stderr, done.stderr)
            yield "the removal is refused, although a key was being finished every second"
