"""The subnets that `tunnel --check` prints leave no traffic in clear that was guarded (docs/tunnels.md#the-firewall)."""

import json
import os
import re

from bugs.rig import KEYBRAID, Faults, bug, diamond, must, run, stage, up, wait_for
from bugs.rig.tunnels import Site

Tunnels = dict[str, list[tuple[list[str], list[str]]]]
"""Each child's subnets at west and at east, by the tunnel's name."""
WATCH = """table ip watch { counter seen {}
chain arriving { type filter hook prerouting priority 0; ip daddr 10.2.0.1 counter name seen; }; }"""
DEMANDED = r"(?:use|Add a child with) local_ts = (\[.*?\]) and remote_ts = (\[.*?\])"


def write_settings(site: Site, tunnels: Tunnels, master_of: list[str]) -> None:
    site.write_settings("")
    file, connection = (
        site.folder / "tunnel.toml",
        site.ipsec().partition("children.")[0],
    )
    text = file.read_text().partition("[[tunnel]]")[0]
    for name, children in tunnels.items():
        text += (
            f'[[tunnel]]\nname = "{name}"\npeer = "{site.peer}"\n'
            + 'connect = "127.0.0.1:7402"' * (name in master_of)
        )
        text += connection.replace('"site', f'"{name}')
        for nth, (near, far) in enumerate(children):
            text += f"children.net{nth} = {{ local_ts = {near}, remote_ts = {far} }}\n"
    file.write_text(text)


def advised(site: Site) -> Tunnels:
    return {
        name: [
            (json.loads(near), json.loads(far))
            for near, far in re.findall(DEMANDED, advice)
        ]
        for name, advice in re.findall(r'tunnel "(\w+)" can (.*)', site.check().stderr)
    }


def after_the_advice(tunnels: Tunnels, master_of: list[str], is_in_part: bool = False) -> Faults:
    """A host behind west sends to 10.2.0.1, with the guard up and no agent."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        for step in (
            "netns add desk",
            "link add lan netns west type veth peer lan netns desk",
            "-n west address add 10.1.0.2/24 dev lan",
            "-n west link set lan up",
            "-n desk address add 10.1.0.3/24 dev lan",
            "-n desk link set lan up",
            "-n desk route add default via 10.1.0.2",
        ):
            must(run("ip", *step.split()))
        must(west.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"))

        def sent_in_clear() -> int:
            env = os.environ | {
                "STATE_DIRECTORY": str(west.folder),
                "PATH": f"{west.folder}:{os.environ['PATH']}",
            }
            must(west.run("nft", "flush ruleset"))
            must(
                run(
                    KEYBRAID,
                    "tunnel",
                    "--guard",
                    "--config",
                    west.folder / "tunnel.toml",
                    env=env,
                )
            )
            run(
                "ip",
                "netns",
                "exec",
                "desk",
                "ping",
                "-c5",
                "-i0.05",
                "-W0.3",
                "10.2.0.1",
            )
            return east.count("seen")

        write_settings(west, tunnels, master_of)
        stage(not sent_in_clear(), "the refused layout is guarded")
        mended = tunnels | advised(west)
        if is_in_part:

            def run_agent() -> None:
                west.start_agent()
                wait_for("the agent", lambda: west.metric("key_max_age_seconds"))
                west.end("agent")

            run_agent()
            write_settings(west, {name: children[:1] for name, children in mended.items()}, master_of)
            for when in "at first", "after an agent has run it", "after another":
                if "Add a child" not in west.check().stderr:
                    yield f"--check takes the file without the new child {when}"
                if count := sent_in_clear():
                    yield f"{count} packets left in clear {when}"
                run_agent()
        write_settings(west, mended, master_of)
        must(west.check())
        if count := sent_in_clear():
            yield f"{count} of 5 packets left in clear"


@bug("K1744", "fixed", seconds=5, root=True, programs=["nft", "ping"])
def from_senders_that_the_inner_tunnel_lacks() -> Faults:
    tunnels = {
        "office": [(["10.1.0.0/16"], ["10.2.0.0/16"])],
        "plant": [(["10.1.7.0/24"], ["10.2.0.0/24"])],
    }
    yield from after_the_advice(tunnels, ["office", "plant"])


@bug("K1744", "fixed", seconds=5, root=True, programs=["nft", "ping"])
def among_three_tunnels_with_masters_at_both_ends() -> Faults:
    tunnels = {
        "lab": [(["10.1.0.0/16"], ["10.2.0.0/20"])],
        "office": [(["10.1.0.0/24"], ["10.2.0.0/16"])],
        "plant": [(["10.1.0.0/16"], ["10.2.0.0/24"])],
    }
    yield from after_the_advice(tunnels, ["lab"])


@bug("K1744", "fixed", seconds=8, root=True, programs=["nft", "ping"])
def without_the_child_that_it_names() -> Faults:
    tunnels = {
        "office": [(["10.1.0.0/16"], ["10.2.0.0/16"])],
        "plant": [(["10.1.7.0/24"], ["10.2.0.0/24"])],
    }
    yield from after_the_advice(tunnels, ["office", "plant"], is_in_part=True)
