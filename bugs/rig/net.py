"""A running network: its machines, its applications, and the operator's commands."""

import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

from bugs.case import stage
from bugs.rig.client import Address, Caller, Client
from bugs.rig.machine import Machine, set_table
from bugs.rig.tools import KEYBRAID, Done, loopback, must, now, run, scratch, wait_for

LINKS = "links"
"""The name of a deployed link simulator among the machines."""
BASE_PORT = 10_000


class Net:
    """`net[name]` is a machine: NODE, NODE.standby or LINKS. Leaving `with net` ends every process."""

    def __init__(self, shim: bool = False) -> None:
        self.root, self.hosts = scratch(), itertools.count(1)
        self.dir, self.file = self.root / "net", self.root / "network.toml"
        self.machines: dict[str, Machine] = {}
        self.others: dict[str, subprocess.Popen[bytes]] = {}
        self.env: dict[str, str] = {}
        if shim:
            must(run("cc", "-shared", "-fPIC", Path(__file__).with_name("shim.c"), "-o", self.root / "shim.so"))
            self.env = {"LD_PRELOAD": str(self.root / "shim.so"), "FAULTS": str(self.root)}

    def __getitem__(self, name: str) -> Machine:
        return self.machines[name]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.machines)
        for process in self.others.values():
            process.kill()
            process.wait()

    @property
    def nodes(self) -> list[str]:
        """Every machine but the link simulator."""
        return [name for name in self.machines if name != LINKS]

    def machines_of(self, node: str) -> list[str]:
        return [name for name in (node, f"{node}.standby") if name in self.machines]

    def new_host(self) -> str:
        return loopback(next(self.hosts))

    def spawn(self, name: str, *words: object, **env: str) -> subprocess.Popen[bytes]:
        """Starts another program, whose output is `log(name)`."""
        with (self.root / f"{name}.log").open("a") as log:
            command = list(map(str, words))
            self.others[name] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env)
        return self.others[name]

    def log(self, name: str) -> str:
        return (self.root / f"{name}.log").read_text()

    # Machines

    def add(self, name: str, folder: Path) -> Machine:
        """A machine with this folder, not yet started."""
        kind = "links" if name == LINKS else "node"
        command = [str(KEYBRAID), kind, "--config", str(folder / f"{kind}.toml")]
        self.machines[name] = Machine(folder, command, self.root / f"{name}.log", self.env)
        return self[name]

    def install(self, name: str) -> None:
        """Copies a bundle to a machine with an empty disk, and starts it."""
        if name in self.machines:
            self.kill(name)
        source = next((self.dir / "links").iterdir()) if name == LINKS else self.dir / "nodes" / name
        self.add(name, shutil.copytree(source, scratch() / name)).start()

    def install_all(self) -> None:
        for name in [LINKS] * any(self.dir.glob("links/*")) + sorted(it.name for it in self.dir.glob("nodes/*")):
            self.install(name)
        self.settle()

    def copy(self, name: str) -> str:
        """Adds a second copy of a machine, with a snapshot of its disk and ports of its own, not yet started."""
        copy = self.add(f"{name}.copy", self[name].snapshot())
        text = copy.config.read_text()
        with ExitStack() as probes:
            for listener in "api", "peer", "monitor":
                host, port = copy.address(listener)
                free = probes.enter_context(socket.create_server((host, 0))).getsockname()[1]
                text = text.replace(f'_listen = "{host}:{port}"', f'_listen = "{host}:{free}"')
        copy.config.write_text(text)
        return f"{name}.copy"

    def start(self, *names: str) -> None:
        for name in names:
            self[name].start()

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            self[name].signal(number)

    def end(self, number: int, *names: str) -> None:
        self.signal(number, *names)
        until = now() + 30
        while any(self[name].is_alive() for name in names):
            stage(now() < until, f"{names} did not end")
            time.sleep(0.002)

    def stop(self, *names: str) -> None:
        self.end(signal.SIGTERM, *names)

    def kill(self, *names: str) -> None:
        self.end(signal.SIGKILL, *names)

    def settle(self, *names: str) -> None:
        """Waits until these machines, or all, are ready, and covered if they have a partner."""

        def is_settled(name: str) -> bool:
            is_alone = len(self.machines_of(name.removesuffix(".standby"))) == 1
            return self[name].is_ready() and (is_alone or bool(self[name].total("covered")))

        wait_for("every machine to be ready and covered", lambda: all(map(is_settled, names or self.nodes)))

    # Applications

    def apps(self) -> dict[str, Any]:
        return {app["name"]: app for app in map(json.loads, (self.dir / "applications.jsonl").read_text().splitlines())}

    def tls(self, cert: Path, key: Path) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.dir / "ca.pem")
        context.load_cert_chain(cert, key)
        return context

    def identity(self, stem: str) -> ssl.SSLContext:
        """As the directory has it now, such as apps/alice or operator."""
        return self.tls(self.dir / f"{stem}.pem", self.dir / f"{stem}.key")

    def client(self, app: str, at: str = "", timeout: float = 3) -> Client:
        """On a kept connection, by default to the first machine of its node."""
        return Client(app, self[at or self.apps()[app]["node"]].address(), self.identity(f"apps/{app}"), timeout)

    def caller(self, app: str, at: str = "", tls: ssl.SSLContext | None = None, timeout: float = 3) -> Client:
        """On new connections, by default to each machine of whichever node the directory gives it at the time."""

        def addresses() -> list[Address]:
            return [self[name].address() for name in ([at] if at else self.machines_of(self.apps()[app]["node"]))]

        return Caller(app, addresses, tls or self.identity(f"apps/{app}"), timeout)

    def urls(self, node: str) -> str:
        return ",".join(self[name].url for name in self.machines_of(node))

    def key_command(self, app: str, url: str) -> list[object]:
        files = ["--cert", self.dir / f"apps/{app}.pem", "--key", self.dir / f"apps/{app}.key"]
        return [KEYBRAID, "key", "--url", url, "--ca", self.dir / "ca.pem", *files]

    def key(self, app: str, url: str, *words: object) -> Done:
        return run(*self.key_command(app, url), *words)

    # The operator

    def run(self, command: str, *words: object, dir: Path | None = None, **options: Any) -> Done:
        """A command that takes the directory, such as "admin" or "audit query"."""
        return run(KEYBRAID, *command.split(), "--dir", dir or self.dir, *words, **options)

    def admin(self, *words: object, **options: Any) -> Done:
        return self.run("admin", *words, **options)

    def must(self, *words: object, **options: Any) -> Done:
        return must(self.admin(*words, **options))

    def status(self, *words: object, **options: Any) -> Done:
        return self.run("status", "--seconds", 1, *words, **options)

    def wait_for_clean_status(self, seconds: float = 60) -> None:
        wait_for("a clean status", lambda: self.status().returncode == 0, seconds)

    def trail(self, *words: object) -> list[dict[str, Any]]:
        return list(map(json.loads, self.run("audit query", "--json", *words).stdout.splitlines()))

    def set_limits(self, *nodes: str, **limits: object) -> None:
        """Edits the nodes' settings in the directory, and sends them."""
        for node in nodes:
            set_table(self.dir / "nodes" / node / "node.toml", "limits", **limits)
        self.must("sync")

    def reload_limits(self, **limits: object) -> None:
        """Edits the settings on every machine, and has it read them."""
        for name in self.nodes:
            self[name].set("limits", **limits)
        self.signal(signal.SIGHUP, *self.nodes)

    def second_directory(self) -> Path:
        """Another operator's copy, by `backup` and `restore`."""
        folder = scratch()
        self.must("backup", folder / "net.tar")
        self.must("restore", folder / "net.tar", dir=folder / "net")
        return folder / "net"
