"""A node that has been running serves on while a change arrives (docs/operations.md)."""

import time

from bugs.rig import Background, Client, Faults, bug, now, ring, stage, up


@bug("A54", "fixed", "a bystander got catching_up", seconds=70)
def a_move_in_the_first_minute(control: bool) -> Faults:
    """Slaves move to `a` from nodes that are not its contacts, and call it meanwhile. The control waits a minute."""
    began = now()
    shape = ring(a=["alice"], b=["bob"], c=["sc"], d=["sd"], e=["se"], f=[])
    with up(shape, shim=True) as net:
        time.sleep(62 if control else 4)
        alice = net.client("alice")
        alice.issue("bob")
        net["a"].delay_syncs(20)
        for name in ("sc", "sd", "se"):
            slave = net.client(name, "a")
            unknown = {"key_IDs": [{"key_ID": "19c82d1c-5c40-8014-8001-505d2634429b"}]}

            def ask(slave: Client = slave, body: object = unknown) -> str:
                return slave.call("alice", "dec_keys", body).outcome

            with Background(50, lambda: alice.call("bob", "enc_keys").outcome) as bystander, Background(200, ask):
                time.sleep(0.5)
                start = now()
                net.must("move", name, "--node", "a")
                time.sleep(0.5)
            stage(control or now() < began + 58, "the first minute is over")
            refused = [call.began - start for call in bystander.calls if "catching_up" in call.outcome]
            print(name, "at", round(start - began), "s:", len(refused), "of", len(bystander.calls))
            if refused:
                yield f"a bystander got catching_up {len(refused)} times, {refused[0]:.2f} to {refused[-1]:.2f} s in"
