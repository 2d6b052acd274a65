"""As many connections fit as the proxy's log says (docs/proxy.md#what-holds), also after other callers have come and gone."""

import socket
import time

from bugs.rig import KEYBRAID, Faults, bug, diamond, up, wait_for

TARGET, LISTEN, ACCEPT = 7432, 7500, 7600
FILES, CALLERS = 256, 30
# The called proxy takes a session for dead after 30 s.
SILENCE_S = 40


@bug("S3065", "fixed", seconds=60, programs=["prlimit"])
def after_callers_have_ended(control: bool) -> Faults:
    """Thirty proxies call under one identity, or two in the control. All but the first then end."""
    with up(diamond(200)) as net:
        host = net.new_host()

        def start(name: str, app: str, node: str, entries: str, *prefix: str) -> None:
            file = net.dir / f"{name}.toml"
            file.write_text(f"url = '{net.urls(node)}'\nca = 'ca.pem'\ncert = 'apps/{app}.pem'\nkey = 'apps/{app}.key'\n{entries}")
            net.spawn(name, *prefix, KEYBRAID, "proxy", "--config", file)

        inbound = f"listen = '{host}:{LISTEN}'\n[[inbound]]\nservice = 'db'\npeers = ['alice']\ntarget = '{host}:{TARGET}'"
        start("called", "bob", "east", inbound, "prlimit", f"--nofile={FILES}")
        callers = [f"caller-{number}" for number in range(2 if control else CALLERS)]
        for port, name in enumerate(callers, ACCEPT):
            outbound = f"[[outbound]]\nservice = 'db'\naccept = '{host}:{port}'\npeer = 'bob'\nconnect = '{host}:{LISTEN}'"
            start(name, "alice", "west", outbound)
            wait_for("a key", lambda: "traffic passes" in net.log(name))  # noqa: B023
            # Otherwise the first could be the quietest, and make way.
            if len(callers) > 2 and name != callers[0]:
                net.others[name].terminate()
        net.others[callers[-1]].terminate()
        time.sleep(SILENCE_S)

        with socket.create_server((host, TARGET)) as target:
            target.settimeout(5)
            nears, fars = [socket.create_connection((host, ACCEPT)) for _ in range(10)], []
            try:
                for _ in nears:
                    fars.append(target.accept()[0])
            except TimeoutError:
                print(net.log("called")[-600:])
                yield f"only {len(fars)} of 10 connections are carried, although {net.log('called').splitlines()[0].split(', ')[-1]}"
