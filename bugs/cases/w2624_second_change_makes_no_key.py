"""For a read-only bundle, a second `storage-key --no-wait` makes a new key or says why not."""

import shutil

from bugs.rig import Faults, bug, bundle, keybraid, must, small


@bug("W2624", "fixed", seconds=2)
def with_the_last_one_still_there() -> Faults:
    with bundle(small()) as net:
        folder = net.dir / "nodes/west"
        command = "storage-key", "--config", folder / "node.toml", "--no-wait"
        key, next_key = folder / "storage.key", folder / "storage.key.next"
        must(keybraid(*command))
        unfinished = next_key.read_bytes()
        if keybraid(*command).returncode or next_key.read_bytes() != unfinished:
            yield "an unfinished change is not left as it is"
        shutil.copy(next_key, key)
        if (done := keybraid(*command)).returncode != 2 or f"delete {next_key}" not in done.stderr:
            yield f"it exits with {done.returncode}, and makes no new key"
        next_key.unlink()
        must(keybraid(*command))
        if next_key.read_bytes() == key.read_bytes():
            yield "its advice brings no new key"
