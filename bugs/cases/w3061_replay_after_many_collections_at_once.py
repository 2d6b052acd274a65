"""A replayed ID does not get its key again under the first call's token (crates/client/src/tokens.rs)."""

import asyncio
import importlib
import time

from bugs.rig import Faults, Net, bug, diamond, up


async def replay(net: Net, key_ids: list[str]) -> list[str]:
    """Returns the IDs whose keys came twice, with no mark."""
    package = importlib.import_module("keybraid")
    files = {"ca": net.dir / "ca.pem", "cert": net.dir / "apps/bob.pem", "key": net.dir / "apps/bob.key"}
    async with package.AsyncClient(net.urls("east"), deadline=30, **files) as bob:
        calls = [asyncio.create_task(bob.collect_key("alice", key_id)) for key_id in key_ids]
        await asyncio.sleep(0)
        # The loop has other work while the replies come.
        time.sleep(5)  # noqa: ASYNC251
        await asyncio.gather(*calls)
        twice = []
        for key_id in key_ids:
            try:
                if not (await bob.collect_key("alice", key_id)).possible_repeat:
                    twice.append(key_id)
            except package.Rejected:
                pass
        return twice


@bug("W3061", "fixed", seconds=20)
def from_python(control: bool) -> Faults:
    """300 collections at once, or 250 in the control. None is cancelled, and none fails."""
    with up(diamond(2000)) as net:
        alice = net.client("alice")
        key_ids = [key["key_ID"] for _ in range(5 if control else 6) for key in alice.issue("bob", number=50)]
        if twice := asyncio.run(replay(net, key_ids)):
            yield f"{len(twice)} of {len(key_ids)} keys came again with no mark"
