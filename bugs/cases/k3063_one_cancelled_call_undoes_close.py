"""`close` shows the node that every returned key was read, so no other caller gets it again (docs/applications.md#from-rust)."""

import asyncio
import importlib
import time

from bugs.rig import Faults, Net, bug, diamond, stage, up


async def work(net: Net, abandoned: str, returned: str, control: bool) -> None:
    files = {"ca": net.dir / "ca.pem", "cert": net.dir / "apps/bob.pem", "key": net.dir / "apps/bob.key"}
    async with importlib.import_module("keybraid").AsyncClient(net.urls("east"), **files) as bob:
        await bob.status("alice")
        worker = asyncio.create_task(bob.collect_key("alice", abandoned))
        await asyncio.sleep(0)
        time.sleep(0.5)  # noqa: ASYNC251
        if not control:
            worker.cancel()
        await asyncio.wait([worker])
        stage(worker.cancelled() != control, "the collection is cancelled")
        await bob.collect_key("alice", returned)


@bug("K3063", "fixed", seconds=10)
def from_python(control: bool) -> Faults:
    """An earlier collection, of another key, was cancelled. In the control it was not."""
    with up(diamond()) as net:
        abandoned, returned = (key["key_ID"] for key in net.client("alice").issue("bob", number=2))
        asyncio.run(work(net, abandoned, returned, control))
        again = net.client("bob").insist("alice", "dec_keys", {"key_IDs": [{"key_ID": returned}]})
        if again.status == 200:
            yield f"a key that was returned before `close` is given again, with the marks {again.marks}"
