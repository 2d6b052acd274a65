"""The package's `postinst`, with a running tunnel agent whose PIN is a systemd credential. `systemctl` is a stand-in."""

import os

from bugs.rig import (
    KEYBRAID,
    ROOT,
    Faults,
    bug,
    deploy,
    keybraid,
    must,
    run,
    scratch,
    small,
)
from bugs.rig.hsm import Hsm
from bugs.rig.operators import request
from bugs.rig.tunnels import preshared_key, private_key, public_key


@bug("S2739", "fixed", seconds=15, root=True, programs=["softhsm2-util", "wg"])
def for_a_tunnel_agent(control: bool) -> Faults:
    """In the control `pin-source` is a file's path."""
    hsm, folder, stand_ins = Hsm(), scratch(), scratch()
    uri = hsm.uri("alice") if control else hsm.uri("alice").replace(f"{hsm.folder}/pin", "pin")
    with deploy(small()) as net:
        net.must("sign", request("alice", "--key", hsm.uri("alice")), "--out", folder / "alice.pem")
        peer = f"PublicKey = {public_key(2)}\nPresharedKey = {preshared_key(2)}\nAllowedIPs = 10.2.0.0/16"
        (folder / "wg.conf").write_text(f"[Interface]\nPrivateKey = {private_key(1)}\n[Peer]\n{peer}\n")
        (folder / "tunnel.toml").write_text(f"""
            url = "{net.urls("west")}"
            ca = "{net.dir}/ca.pem"
            cert = "alice.pem"
            key = "{uri}"
            state = "{folder}/state"
            [[tunnel]]
            name = "office"
            peer = "bob"
            connect = "127.0.0.1:7402"
            wireguard = {{ interface = "wg0", peer = "{public_key(2)}", subnets = ["10.2.0.0/16"], file = "wg.conf" }}
            """)
        env = os.environ | {"STATE_DIRECTORY": str(folder), "PATH": f"{stand_ins}:{os.environ['PATH']}"}
        in_its_unit = env | {"CREDENTIALS_DIRECTORY": str(hsm.folder)}
        must(keybraid("tunnel", "--check", "--config", folder / "tunnel.toml", env=in_its_unit))

        for program in "getent", "install", "systemctl", "deb-systemd-invoke":
            (stand_ins / program).symlink_to("/bin/true")
        (stand_ins / "keybraid").symlink_to(KEYBRAID.resolve())
        script = (ROOT / "packaging/debian/postinst").read_text()
        script = script.replace("/run/systemd/system", str(folder)).replace("/etc/keybraid-tunnel", str(folder))
        script = script.replace("/run/credentials/keybraid-tunnel.service", str(hsm.folder))
        if (done := run("sh", "-c", script, "postinst", "configure", env=env)).returncode:
            yield f"the upgrade fails: {done.stderr.strip()[-260:]}"
