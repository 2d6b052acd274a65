"""A `backup` that exits with 0 has put the archive where it was told to (docs/operations.md#back-up-and-restore)."""

import os
import tarfile

from bugs.rig import Faults, bug, bundle, diamond, scratch


@bug("L3042", "fixed", seconds=2)
def to_a_link_and_a_pipe(control: bool) -> Faults:
    """The control names plain files."""
    with bundle(diamond()) as net:
        offsite, folder = scratch() / "net.tar", scratch()
        link, pipe = folder / "net.tar", folder / "to-gpg"
        net.must("backup", offsite)
        net.must("--offline", "enrol", "carol", "--node", "west")
        link.symlink_to(offsite)
        if not net.admin("backup", offsite if control else link).returncode:
            with tarfile.open(offsite) as archive:
                if "apps/carol.key" not in archive.getnames():
                    yield "backup exits with 0, and the link's target still holds the old backup"
        if control:
            return
        os.mkfifo(pipe)
        reader = net.spawn("reader", "wc", "-c", pipe)
        if not net.admin("backup", pipe).returncode and pipe.is_file():
            yield f"backup exits with 0, and the pipe is now a plain file with the CA's key. Its reader has ended: {reader.poll() is not None}"
