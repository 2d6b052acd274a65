"""Steps of the manual that do not work as printed, or give a wrong verdict. Each control leaves its trigger out."""

import time
from pathlib import Path

from bugs.releases import release
from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    bundle,
    deploy,
    keybraid,
    must,
    sites,
    stage,
)
from bugs.rig.certificates import OpensslCa


def request_and_sign(net: Net, folder: Path, out: str) -> int:
    (net.root / "csr").write_text(
        keybraid("request", "--config", folder / "node.toml").stdout
    )
    return net.admin(
        "sign", net.root / "csr", "--role", "node", "--out", net.root / out
    ).returncode


@bug("W21", "open", "revoked key", seconds=7)
def a_second_request(control: bool) -> Faults:
    with deploy(sites(standbys=["west"])) as net:
        stage(
            request_and_sign(net, net["north"].folder, "first.pem") == 0,
            "the first request was not signed",
        )
        if not control:
            net.must("renew", "--node", "north")
            net.must("revoke-cert", net.root / "first.pem")
        if request_and_sign(net, net["north"].folder, "second.pem"):
            yield "`request --config` offers the revoked key again"


@bug("W21", "open", "refusing every `sync`", seconds=7)
def a_request_made_in_the_directory(control: bool) -> Faults:
    """docs/certificates.md prints this path, which in a deployment is on the operator's machine."""
    with deploy(sites(standbys=["west"])) as net:
        if (
            request_and_sign(
                net,
                net["south"].folder if control else net.dir / "nodes/south",
                "south.pem",
            )
            == 1
        ):
            yield "`sign` takes a key that the node lacks, and leaves it refusing every `sync`"


@bug("W21", "open", "relays that are running", seconds=16)
def advice_after_a_blackout(control: bool) -> Faults:
    """Naming a node to `replace-witnesses` is the operator's word that it has stopped."""
    with deploy(sites(standbys=["west", "east"])) as net:
        net.kill(*net.machines)
        net.start(
            *(name for name in net.machines if control or name not in ("west", "east"))
        )
        time.sleep(8)
        if {"north", "south"} & set(
            net.status()
            .stdout.partition(" replace-witnesses ")[2]
            .partition("`")[0]
            .split()
        ):
            yield "`status` advises `replace-witnesses` for relays that are running"


@bug("W21", "open", "yet to be upgraded", seconds=6, releases=["7c3bf81"])
def verifying_an_earlier_release(control: bool) -> Faults:
    with deploy(sites(), program=KEYBRAID if control else release("7c3bf81")) as net:
        if keybraid("audit", "verify", "--dir", net.dir, "--since", "1h").returncode:
            yield "`audit verify --since` fails on nodes that are yet to be upgraded"


@bug("W21", "open", "lost its disk", seconds=8, releases=["57f07a3"])
def unsigned_exports_of_two_nodes(control: bool) -> Faults:
    with deploy(sites(), program=release("57f07a3")) as net:
        net.caller("bob").collect("alice", net.caller("alice").issue("bob"))
        time.sleep(2)
        files = [
            net.root / f"{node}.jsonl"
            for node in (["west"] if control else ["west", "east"])
        ]
        for file in files:
            file.write_text(must(net.run("audit export", "--node", file.stem)).stdout)
        if (
            "lost its disk"
            in keybraid(
                "audit",
                "verify",
                "--ca",
                net.dir / "ca.pem",
                "--allow-unsigned",
                *files,
            ).stdout
        ):
            yield "`audit verify --allow-unsigned` says that a node lost its disk"


def under(ca: OpensslCa) -> Net:
    net = bundle(sites(), "--ca-cert", ca.file)
    net.must("--offline", "install-cert", *ca.sign_requests(net.dir))
    net.install_all()
    net.wait_for_clean_status()
    return net


@bug("W21", "open", "`certs` lists", seconds=6, programs=["openssl"])
def enrolling_again_under_an_outside_ca() -> Faults:
    with under(OpensslCa("one")) as net:
        net.must("revoke", "bob")
        net.must("enrol", "bob", "--node", "east")
        if net.admin("certs").returncode != 1:
            yield "`certs` lists the dead certificate as good"
