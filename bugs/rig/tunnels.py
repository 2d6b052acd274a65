"""The two sites of a tunnel."""

import os
import re
from base64 import b64encode
from contextlib import closing, suppress
from http.client import HTTPConnection
from shutil import which
from typing import Self

from bugs.case import ROOT, Faults
from bugs.rig.net import Net
from bugs.rig.tools import KEYBRAID, Done, must, run, scratch, wait_for


class Site:
    """One end of a tunnel, in a network namespace of its own, laid out as in examples/tunnels/sites.sh.

    10.1.0.1 [west] 192.0.2.1 ------ 192.0.2.2 [east] 10.2.0.1
    """

    def __init__(self, net: Net, name: str) -> None:
        self.net, self.name, self.folder = net, name, scratch()
        self.here, self.there, self.app, self.peer = (1, 2, "alice", "bob") if name == "west" else (2, 1, "bob", "alice")
        for step in (
            "link set lo up",
            "link set wire up",
            f"address add 10.{self.here}.0.1/32 dev lo",
            f"address add 192.0.2.{self.here}/24 dev wire",
            f"route add default via 192.0.2.{self.there}",
        ):
            must(self.run("ip", *step.split()))
        # The agent runs beside the nodes, so its firewall has to be sent to its site.
        for program in "nft", "ss", "ip":
            script = self.folder / program
            script.write_text(f'#!/bin/sh\nexec {which("ip")} netns exec {name} {which(program)} "$@"\n')
            script.chmod(0o700)

    @classmethod
    def both(cls, net: Net) -> tuple[Self, Self]:
        must(run("mount", "-t", "tmpfs", "none", "/run"))
        for step in "netns add west", "netns add east", "link add wire netns west type veth peer wire netns east":
            must(run("ip", *step.split()))
        return cls(net, "west"), cls(net, "east")

    def run(self, *words: object) -> Done:
        return run("ip", "netns", "exec", self.name, *words)

    def write_settings(self, device: str, interval_s: int = 120, max_age_s: int = 600) -> None:
        is_master = self.name == "west"
        (self.folder / "tunnel.toml").write_text(f"""
            url = "{self.net.urls(self.name)}"
            ca = "{self.net.dir}/ca.pem"
            cert = "{self.net.dir}/apps/{self.app}.pem"
            key = "{self.net.dir}/apps/{self.app}.key"
            state = "/run/{self.name}-agent"
            vici = "/run/{self.name}/charon.vici"
            listen = "127.0.0.1:740{self.here}"
            monitor_listen = "127.0.0.1:910{self.here}"
            interval_s = {interval_s}
            max_age_s = {max_age_s}
            [[tunnel]]
            name = "office"
            peer = "{self.peer}"
            {'connect = "127.0.0.1:7402"' if is_master else ""}
            {device}""")

    def start_agent(self) -> None:
        command = KEYBRAID, "tunnel", "--config", self.folder / "tunnel.toml"
        self.net.spawn(f"{self.name}-agent", *command, STATE_DIRECTORY=str(self.folder), PATH=f"{self.folder}:{os.environ['PATH']}")

    def check(self) -> Done:
        env = os.environ | {"STATE_DIRECTORY": str(self.folder)}
        return run(KEYBRAID, "tunnel", "--check", "--config", self.folder / "tunnel.toml", env=env)

    def end(self, program: str) -> None:
        process = self.net.others[f"{self.name}-{program}"]
        process.terminate()
        process.wait()

    def metric(self, name: str) -> float:
        with suppress(OSError), closing(HTTPConnection("127.0.0.1", 9100 + self.here, timeout=2)) as link:
            link.request("GET", "/metrics")
            return sum(map(float, re.findall(rf"_tunnel_{name}{{.*}} (\S+)", link.getresponse().read().decode())))
        return 0

    def reaches_far_end(self) -> bool:
        return not self.run("ping", "-qc1", "-W0.3", "-I", f"10.{self.here}.0.1", f"10.{self.there}.0.1").returncode

    def start_strongswan(self, connections: str = "", esp: str = "kernel-libipsec") -> None:
        """With no `esp` it sets the kernel's policies, and a session needs a kernel that has ESP."""
        plugins = f"random nonce openssl hmac kdf {esp} kernel-netlink socket-default vici"
        file = self.folder / "strongswan.conf"
        file.write_text(f"charon {{\nload = {plugins}\nfilelog {{\nstderr {{\n}}\n}}\n}}\nswanctl {{\nload = random\n}}")
        inside = f"mkdir -p /run/{self.name} && mount --bind /run/{self.name} /run && exec /usr/lib/ipsec/charon"
        command = "ip", "netns", "exec", self.name, "sh", "-c", inside
        self.net.spawn(f"{self.name}-charon", *command, STRONGSWAN_CONF=str(file))
        wait_for("strongSwan", lambda: not self.swanctl("--stats").returncode)
        self.load(connections)

    def load(self, connections: str) -> None:
        file = self.folder / "swanctl.conf"
        file.write_text(f"connections {{\n{connections}\n}}\nsecrets {{\nike {{\nsecret = only-for-this-test\n}}\n}}")
        must(self.swanctl("--load-all", "--file", file))

    def swanctl(self, *words: object) -> Done:
        env = os.environ | {"STRONGSWAN_CONF": str(self.folder / "strongswan.conf")}
        return run("swanctl", *words, "--uri", f"unix:///run/{self.name}/charon.vici", env=env)

    def ipsec(self) -> str:
        return f"""
            [tunnel.ipsec]
            remote_addrs = ["192.0.2.{self.there}"]
            local = {{ auth = "psk", id = "site{self.here}.example" }}
            remote = {{ auth = "psk", id = "site{self.there}.example" }}
            children.net = {{ local_ts = ["10.{self.here}.0.0/16"], remote_ts = ["10.{self.there}.0.0/16"] }}
            """

    def count(self, counter: str) -> int:
        return int(re.findall(r"packets (\d+)", must(self.run("nft", "list counter ip watch", counter)).stdout)[0])

    @property
    def interface(self) -> str:
        return f"wg-{self.name}"

    def wg(self, verb: str, *words: object) -> str:
        return must(run("wg", verb, self.interface, *words)).stdout.strip()

    def start_wireguard(self, settings: str) -> None:
        command = "ip", "netns", "exec", self.name, "wireguard-go", "--foreground", self.interface
        self.net.spawn(f"{self.name}-wireguard", *command)
        wait_for("WireGuard", lambda: not run("wg", "show", self.interface).returncode)
        (self.folder / "wg.conf").write_text(settings)
        self.wg("setconf", self.folder / "wg.conf")
        must(self.run("ip", "link", "set", self.interface, "up"))
        must(self.run("ip", "route", "add", f"10.{self.there}.0.0/16", "dev", self.interface))

    def wireguards_file(self) -> str:
        """With a pre-shared key that differs at the two ends, as the manual asks."""
        return f"""
            [Interface]
            PrivateKey = {private_key(self.here)}
            ListenPort = 51820
            [Peer]
            PublicKey = {public_key(self.there)}
            PresharedKey = {preshared_key(self.there)}
            Endpoint = 192.0.2.{self.there}:51820
            AllowedIPs = 10.{self.there}.0.0/16
            """

    def wireguard(self) -> str:
        peer, subnet = public_key(self.there), f"10.{self.there}.0.0/16"
        return f'wireguard = {{ interface = "{self.interface}", peer = "{peer}", subnets = ["{subnet}"], file = "wg.conf" }}'


def private_key(end: int) -> str:
    return b64encode(bytes([end]) * 32).decode()


def public_key(end: int) -> str:
    return must(run("wg", "pubkey", input=private_key(end))).stdout.strip()


def preshared_key(peer: int) -> str:
    return public_key(peer)[:6] + b64encode(os.urandom(32)).decode()[6:]


def faults_of(script: str, control: bool) -> Faults:
    """Runs a script on the two sites of examples/tunnels."""
    file = scratch() / "script.sh"
    file.write_text(script)
    path = f"{KEYBRAID.parent.resolve()}:{os.environ['PATH']}"
    env = {"PATH": path, "TOP": str(ROOT), "CONTROL": str(int(control))}
    done = must(run("bash", file, scratch() / "sites", env=os.environ | env))
    yield from (line.removeprefix("fault: ") for line in done.stdout.splitlines() if line.startswith("fault: "))
