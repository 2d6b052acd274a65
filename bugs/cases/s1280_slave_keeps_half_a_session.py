"""If an agent restarts or messages are lost, the tunnel goes on (docs/tunnels.md#what-holds)."""

from collections.abc import Callable
from pathlib import Path

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, stage, up, wait_for, within
from bugs.rig.net import Net
from bugs.rig.tunnels import Site

IKE_SA_INIT, CREATE_CHILD_SA, INFORMATIONAL = 34, 36, 37


def reaches_the_lab(west: Site) -> bool:
    return not west.run(
        "ping", "-qc1", "-W0.3", "-I", "10.11.0.1", "10.12.0.1"
    ).returncode


def start_with_two_children(net: Net) -> tuple[Site, Site]:
    west, east = Site.both(net)
    for site in west, east:
        must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
        site.start_strongswan()
        lab = f'children.lab = {{ local_ts = ["10.1{site.here}.0.0/16"], remote_ts = ["10.1{site.there}.0.0/16"] }}'
        site.write_settings(site.ipsec() + lab, interval_s=10)
        site.start_agent()
    wait_for(
        "both children",
        lambda: (
            east.metric("keyed") and west.reaches_far_end() and reaches_the_lab(west)
        ),
    )
    return west, east


def lose_from(east: Site, exchange: int, then: Callable[[], None] = lambda: None) -> None:
    """Drops IKE's messages of this kind and the later ones, and returns at the first."""
    kinds = "udp dport 500 @th,208,8", "udp dport 4500 @th,64,32 0 @th,240,8"
    rules = "\n".join(
        f"{kind} {exchange} counter name lost\n{kind} >= {exchange} drop"
        for kind in kinds
    )
    wait_for(
        "one session",
        lambda: all(
            east.swanctl(it).stdout.count("office@") == 1
            for it in ("--list-conns", "--list-sas")
        ),
    )
    must(
        east.run(
            "nft",
            f"table ip watch {{\ncounter lost {{\n}}\nchain in {{\ntype filter hook input priority 0\n{rules}\n}}\n}}",
        )
    )
    then()
    wait_for("a rekey", lambda: east.count("lost"))


def wait_for_the_slave(east: Site) -> None:
    def verdicts() -> float:
        return east.metric("rekeys_total") + east.metric("failures_total")

    before = verdicts()
    wait_for("the slave's verdict", lambda: verdicts() > before, 60)


def stopped_children(west: Site) -> Faults:
    def both_pass() -> bool:
        return west.reaches_far_end() and reaches_the_lab(west)

    if within(3, lambda: not both_pass()) and not within(15, both_pass):
        yield f"a child passes nothing, long before max_age_s (net: {west.reaches_far_end()}, lab: {reaches_the_lab(west)})"
    print(
        west.swanctl("--list-sas").stdout,
        west.net.log("west-agent"),
        west.net.log("east-agent"),
    )


@bug(
    "S1280", "fixed", seconds=60, root=True, programs=PROGRAMS
)
def the_master_ends_between_two_children(control: bool) -> Faults:
    """A rekey's first packet is lost, and the master's agent ends before it is repeated. In the control it ends after the rekey."""
    with up(diamond()) as net:
        west, east = start_with_two_children(net)
        lose_from(east, IKE_SA_INIT)
        if not control:
            west.end("agent")
            stage(
                net.log("west-charon").count("vici initiate") % 2,
                "the master ended before it began its second child",
            )
        must(east.run("nft", "delete table ip watch"))
        wait_for_the_slave(east)
        west.end("agent")
        yield from stopped_children(west)


@bug(
    "S1280", "fixed", seconds=60, root=True, programs=PROGRAMS
)
def the_line_fails_between_two_children(control: bool) -> Faults:
    """IKE is lost until the master has gone back to the old key, and no other key comes. In the control only one packet is lost."""
    with up(diamond()) as net:
        west, east = start_with_two_children(net)
        lose_from(east, CREATE_CHILD_SA)
        if not control:
            wait_for(
                "the master's verdict",
                lambda: "no session came up" in net.log("west-agent"),
                30,
            )
            wait_for(
                "the new session's end",
                lambda: west.swanctl("--list-sas").stdout.count("office@") == 1,
            )
            west.end("agent")
        must(east.run("nft", "delete table ip watch"))
        wait_for_the_slave(east)
        yield from stopped_children(west)


@bug("S1280", "fixed", seconds=50, root=True, programs=PROGRAMS)
def the_master_drops_a_child_and_its_word_is_lost() -> Faults:
    with up(diamond()) as net:
        west, east = start_with_two_children(net)
        wait_for("its record", lambda: '"trial":null' in Path("/run/west-agent/office.json").read_text())
        west.end("agent")
        west.write_settings(west.ipsec())
        before = east.metric("rekeys_total")
        lose_from(east, INFORMATIONAL, then=west.start_agent)
        must(east.run("nft", "delete table ip watch"))
        if not within(90, lambda: east.metric("rekeys_total") > before and west.reaches_far_end()):
            yield "the slave keeps no new key"
        print(net.log("west-agent"), net.log("east-agent"))
