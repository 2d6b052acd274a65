"""A sync that fails while a node starts holds it down, as one does that fails while it serves."""

import secrets
from pathlib import Path

from bugs.rig import (
    Faults,
    Net,
    bug,
    deploy,
    must,
    run,
    scratch,
    small,
    stage,
    wait_for,
)

SHIM = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// One sync of NAME fails for each time that the file is made.
static int unless_it_fails(int call, int fd) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_it = readlink(link, path, sizeof path - 1) > 0 && !strcmp(strrchr(path, '/'), "/" NAME);
    return is_it && !unlink(FAIL) ? (errno = EIO, -1) : syscall(call, fd);
}

int fsync(int fd) { return unless_it_fails(SYS_fsync, fd); }
int fdatasync(int fd) { return unless_it_fails(SYS_fdatasync, fd); }
"""


def with_a_fault(net: Net, name: str = "store.db") -> Path:
    """Stops `west`, and returns the file that makes a sync fail in its later runs."""
    folder = scratch()
    names = f'-DFAIL="{folder}/fail"', f'-DNAME="{name}"'
    must(run("cc", "-shared", "-fPIC", *names, "-xc", "-", "-o", folder / "shim.so", input=SHIM))
    net.kill("west")
    net["west"].env = {"LD_PRELOAD": str(folder / "shim.so"), "RUNTIME_DIRECTORY": str(folder)}
    return folder / "fail"


@bug("W3740", "fixed", seconds=20)
def as_it_starts(control: bool) -> Faults:
    """In the control the sync fails once the node is ready."""
    with deploy(small()) as net:
        west, fail = net["west"], with_a_fault(net)
        if control:
            west.start()
            net.settle()
        fail.touch()
        if not control:
            west.start()
        wait_for("it to stop", lambda: not west.is_alive())
        stage(not fail.exists(), west.last_words())
        assert west.process
        if west.process.returncode != 1:
            yield f"it exits with {west.process.returncode}, so the unit restarts it: {west.last_words()}"
        west.start()
        if west.comes_up(60):
            yield "in a pod, the node serves from the disk that failed"


@bug("W3683", "fixed", seconds=20, programs=["cc"])
def of_the_next_storage_key() -> Faults:
    with deploy(small()) as net:
        west, fail = net["west"], with_a_fault(net, "storage.key.next")
        fail.touch()
        (file := west.folder / "storage.key.next").write_text(secrets.token_hex(32))
        file.chmod(0o600)
        west.start()
        wait_for("the change to end", lambda: not west.is_alive() or not file.exists())
        stage(not fail.exists(), "no sync failed")
        if west.is_alive():
            yield "after a failed sync of its next storage key, the node goes on to that key"
