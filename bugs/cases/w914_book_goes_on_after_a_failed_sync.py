"""A node stops at a failed sync, and never retries one (docs/storage.md#failures). That holds for `crossings.db` too."""

import time

from bugs.rig import Faults, bug, diamond, must, run, within
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books

FAILING_SYNC = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char path[4096], file[4096] = {0};
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (readlink(path, file, sizeof file - 1) > 0 && strstr(file, "crossings.db")) {
        snprintf(path, sizeof path, "%s/%d.EIO", getenv("FAULTS"), getpid());
        if (!access(path, F_OK)) return errno = EIO, -1;
    }
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
"""


@bug("W914", "fixed", seconds=15, programs=["cc"])
def at_the_slaves_node(control: bool) -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [foreign("zoe", "alice")])) as (net, peer):
        must(run("cc", "-shared", "-fPIC", "-xc", "-", "-o", net.env["LD_PRELOAD"], input=FAILING_SYNC))
        net.install_all()
        wait_for_books(net)
        peer.relay(new_keys())
        west, keys = net["west"], new_keys()
        fault = net.root / f"{west.pid}.EIO"
        if not control:
            fault.touch()
        if within(20 if control else 3, lambda: peer.send(keys) == "relayed" or not west.is_alive()):
            return
        time.sleep(1)
        if west.is_alive():
            state = f"ready: {west.is_ready()}, alarms: {west.alarms()}, `status`: {net.status().returncode}"
            fault.unlink(missing_ok=True)
            peer.relay(keys)
            yield f"the node goes on through failed syncs, taking no key ({state}), and later confirms one in that file"
