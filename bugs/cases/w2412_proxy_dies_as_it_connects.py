"""However soon after connecting a proxy is killed, its program sees a reset and no orderly close."""

import socket

from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    diamond,
    must,
    run,
    scratch,
    up,
    wait_for,
)

TARGET, LISTEN, ACCEPT = 7432, 7500, 7433
# It only times the signal: the process is killed as it is about to set an option on a connection with that port.
KILLER = """
#include <netinet/in.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    struct sockaddr_in own, far;
    socklen_t size = sizeof own;
    in_port_t port = htons(atoi(getenv("PORT")));
    if (!getpeername(socket, (void *)&far, &size) && !getsockname(socket, (void *)&own, &size))
        if ((own.sin_port == port || far.sin_port == port) && (!getenv("LATER") || name == SO_KEEPALIVE)) raise(SIGKILL);
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
"""


def start_proxy(net: Net, app: str, node: str, entries: str, **env: str) -> None:
    file = net.dir / f"{app}-proxy.toml"
    file.write_text(f"url = '{net.urls(node)}'\nca = 'ca.pem'\ncert = 'apps/{app}.pem'\nkey = 'apps/{app}.key'\n{entries}")
    net.spawn(app, KEYBRAID, "proxy", "--config", file, **env)


def first_connection(port: int, control: bool) -> Faults:
    """In the control the proxy is killed a few system calls later."""
    folder = scratch()
    must(run("cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "killer.so", input=KILLER))
    env = {"LD_PRELOAD": f"{folder}/killer.so", "PORT": str(port)} | ({"LATER": "1"} if control else {})
    with up(diamond()) as net, socket.create_server((host := net.new_host(), TARGET)) as target:
        target.settimeout(60)
        inbound = f"service = 'db'\npeers = ['alice']\ntarget = '{host}:{TARGET}'"
        start_proxy(net, "bob", "east", f"listen = '{host}:{LISTEN}'\n[[inbound]]\n{inbound}", **env)
        outbound = f"service = 'db'\naccept = '{host}:{ACCEPT}'\npeer = 'bob'\nconnect = '{host}:{LISTEN}'"
        start_proxy(net, "alice", "west", f"[[outbound]]\n{outbound}", **env)
        wait_for("a key", lambda: "traffic passes" in net.log("alice"))
        try:
            with socket.create_connection((host, ACCEPT), 60) as near:
                if (near if port == ACCEPT else target.accept()[0]).recv(1) == b"":
                    yield "the program sees an orderly close"
        except ConnectionResetError:
            pass


@bug("W2412", "fixed", seconds=10, programs=["cc"])
def from_its_client(control: bool) -> Faults:
    yield from first_connection(ACCEPT, control)


@bug("W2412", "fixed", seconds=10, programs=["cc"])
def to_its_target(control: bool) -> Faults:
    yield from first_connection(TARGET, control)
