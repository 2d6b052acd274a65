"""What an operator does during a run, on purpose or by mistake."""

import asyncio
import json
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Any

from audit import plan
from audit.record import Fault
from audit.recorder import Job, sleep_until

KINDS = {"admin", "move"}
TAKEN = (0, 1)  # With 1, a change is saved but some machine has yet to get it.
CANNOT_START = 2


def log(folder: Path, fault: Fault, name: str = "faults") -> None:
    with (folder / f"{name}.jsonl").open("a") as faults:
        print(json.dumps(fault._asdict()), file=faults)


async def admin(keybraid: Path, chosen: dict[str, Any], job: Job) -> None:
    """Runs a plan's `admin` and `move` steps in turn, each when it is due."""
    unfinished: list[Fault] = []
    for step in plan.steps(chosen, *KINDS):
        words = step.get("command", "").split()
        app, nodes = step.get("app", ""), [step["node"]] if "node" in step else []
        if step["kind"] == "move":
            words = ["move", app, "--node", *nodes, *step.get("options", [])]
        await sleep_until(job.start + step["at_s"])
        start = time.time()
        process = await asyncio.create_subprocess_exec(
            keybraid, "admin", "--dir", job.net, *words, stdout=PIPE, stderr=STDOUT
        )
        output = (await process.communicate())[0].decode().strip()
        status, command = await process.wait(), " ".join(words)
        print(f"{step['at_s']:>5} s  admin {command}: exit {status}: {output}")
        done = Fault(step["kind"], nodes, start, time.time(), app=app, command=command)
        log(job.folder, done._replace(failed=status not in TAKEN))
        if output.startswith("not finished"):
            unreached = re.findall(r'not updated: node "(.*?)"', output)
            unfinished.append(Fault("unaware", unreached, start, start, app=app))
        while unfinished and status == 0:
            log(job.folder, unfinished.pop()._replace(end=done.end))


def copy_live(bundle: Path, copy: Path) -> None:
    """Copies a running machine's folder, again if a file went away meanwhile."""
    for tries_left in reversed(range(10)):
        try:
            shutil.copytree(bundle, copy, ignore=shutil.ignore_patterns("*.log"))
            return
        except shutil.Error:
            shutil.rmtree(copy)
            if not tries_left:
                raise


def is_torn(copy: Path, said: str) -> bool:
    """Whether the node refused the copy's store as damaged, before it served."""
    data = re.escape(str(copy / "data"))
    refusal = re.search(rf"(?m)^error: .*{data}/\S+ is damaged \(", said)
    return bool(refusal) and " serves https://" not in said


async def second_copy(
    keybraid: Path, bundle: Path, port: int, seconds: float, folder: Path, tries: int = 5
) -> None:
    """Runs a copy of a machine's bundle and disk beside it, with its API on `port`."""
    name = bundle.name + plan.COPY
    copy = bundle.with_name(name)
    await asyncio.to_thread(copy_live, bundle, copy)
    config = copy / "node.toml"
    text = re.sub(r'(?m)^(\w+_listen = ".*):\d+"', r'\1:0"', config.read_text())
    config.write_text(re.sub(r'(?m)^(api_listen = ".*):0"', rf'\1:{port}"', text))
    start, own_log = time.time(), folder / f"{name}.log"
    with own_log.open("ab") as output:
        earlier = output.tell()
        process = await asyncio.create_subprocess_exec(
            keybraid, "node", "--config", config, stdout=output, stderr=output
        )
    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(process.wait(), seconds)
    finally:
        if not (failed := process.returncode is not None):
            process.kill()
        await process.wait()
        shutil.rmtree(copy)
    # A copy of files that are being written can be torn, and the node then refuses it.
    said = own_log.read_bytes()[earlier:].decode(errors="replace")
    if process.returncode == CANNOT_START and is_torn(copy, said) and tries > 1:
        print(f"copying {bundle.name} again: {said.splitlines()[-1]}")
        return await second_copy(keybraid, bundle, port, seconds, folder, tries - 1)
    fault = Fault(
        "second-copy", [bundle.name], start, time.time(), "old", failed=failed
    )
    log(folder, fault, f"faults-{name}")
