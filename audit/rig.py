"""A four-node network for one probe, with the calls and commands that probes need."""

import asyncio
import json
import time
from functools import cache
from itertools import product
from typing import Any

from audit import plan
from audit.client import Application, Reply, identity
from audit.cluster import Cluster, urls

READY_WITHIN_S = 15.0
BANKING_S, DRY_S, DRAIN_S = 10.0, 4.0, 40.0
TRICKLE = 0.1  # Of a link's nominal rate.
ENDS, RELAYS = ["west", "east"], ["north", "south"]


class Rig:
    """West and east are joined through north and through south."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.homes = {"alice": "west", "carol": "west", "bob": "east", "dave": "east"}
        self.app = cache(
            lambda name: Application(
                identity(cluster.dir, name), urls(cluster.dir)[self.homes[name]]
            )
        )

    async def start(
        self,
        kbps: float = 40,
        limits: dict[str, int] | None = None,
        priorities: dict[str, str] | None = None,
        standbys: bool = False,
        linked: list[str] = ENDS,
    ) -> None:
        """`priorities` enrols more applications at west."""
        nodes = [
            {
                "name": node,
                "at_km": [place, 0],
                "standby": standbys and node in ENDS,
                "apps": [app for app, home in self.homes.items() if home == node],
            }
            for place, node in enumerate(ENDS + RELAYS)
        ]
        links = [
            {"ends": [a, b], "kbps": kbps, "swing": 0} for a in linked for b in RELAYS
        ]
        (self.cluster.folder / "network.toml").write_text(plan.toml(nodes, links))
        await self.cluster.up()
        if limits:
            settings = "".join(f"{key} = {value}\n" for key, value in limits.items())
            for config in self.cluster.dir.glob("nodes/*/node.toml"):
                config.write_text(f"{config.read_text()}\n[limits]\n{settings}")
            await self.command("admin", "sync")
        for name, priority in (priorities or {}).items():
            await self.command(
                "admin", "enrol", name, "--node", "west", "--priority", priority
            )
            self.homes[name] = "west"

    async def run(self, *words: str) -> tuple[int, str]:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            self.cluster.keybraid, *words, stdout=pipe, stderr=pipe
        )
        output, errors = await process.communicate()
        status = await process.wait()
        return status, (errors if status else output).decode()

    async def command(self, *words: str) -> str:
        status, output = await self.run(*words, "--dir", str(self.cluster.dir))
        if status:
            raise RuntimeError(f"keybraid {' '.join(words)}: {output}")
        return output

    async def enc(self, master: str, slave: str, **request: Any) -> Reply:
        return await self.app(master).post(f"{slave}/enc_keys", request)

    async def dec(
        self,
        slave: str,
        master: str,
        issued: Reply,
        token: str = "",
        hang_up: bool = False,
    ) -> Reply:
        request = {"key_IDs": [{"key_ID": key_id} for key_id, _ in issued.keys]}
        return await self.app(slave).post(f"{master}/dec_keys", request, token, hang_up)

    async def key(self, master: str, slave: str) -> Reply:
        """A key that must be served, though the network may only just have started."""
        give_up = time.time() + READY_WITHIN_S
        while (reply := await self.enc(master, slave)).status != 200:
            if time.time() > give_up:
                raise RuntimeError(f"{master} got no key for {slave}: {reply}")
            await asyncio.sleep(0.2)
        return reply

    async def restart(self, machines: list[str], disk: str) -> None:
        await self.cluster.kill(machines, disk, time.time())
        give_up = time.time() + READY_WITHIN_S
        while not await asyncio.to_thread(all, map(self.cluster.ready, machines)):
            if time.time() > give_up:
                raise RuntimeError(f"{machines} did not come back")
            await asyncio.sleep(0.1)

    async def rekeys(self, count: int) -> set[tuple[str, str]]:
        """Rekeys as fast as it can. Returns the events that the trail should have."""
        events = set()
        for _ in range(count):
            reply = await self.key("alice", "bob")
            events.add(("issued", reply.keys[0][0]))
            if (await self.dec("bob", "alice", reply)).status == 200:
                events.add(("delivered", reply.keys[0][0]))
        return events

    async def bank(self, seconds: float) -> None:
        """Gives each link about so many seconds of key, and then next to none."""
        # The two faults' factors multiply while both are in force.
        rush = str(seconds / BANKING_S / TRICKLE), "--for", str(BANKING_S)
        for link in product(ENDS, RELAYS):
            for factor in [str(TRICKLE)], rush:
                await self.command("fault", "link-slow", *link, "--factor", *factor)
        await asyncio.sleep(BANKING_S + 2)

    async def drain(self, master: str, slave: str) -> int:
        """Takes keys until it has been refused for a while, or time is up. Returns their bits."""
        bits, served, give_up = 0, time.time(), time.time() + DRAIN_S
        while time.time() < min(served + DRY_S, give_up):
            if (await self.enc(master, slave, number=4, size=2048)).status == 200:
                bits, served = bits + 4 * 2048, time.time()
            else:
                await asyncio.sleep(0.1)
        return bits

    async def trail(self) -> list[tuple[str, str, str, str]]:
        text = await self.command("audit", "query", "--json")
        rows = map(json.loads, text.splitlines())
        return [(r["event"], r["id"], r["master"], r["slave"]) for r in rows]

    async def verifies(self, export: str) -> bool:
        file = self.cluster.folder / "export.jsonl"
        file.write_text(export)
        status, output = await self.run("audit", "verify", "--allow-partial", "--allow-unsigned", str(file))
        if status not in (0, 1):
            raise RuntimeError(f"keybraid audit verify: {output}")
        return status == 0
