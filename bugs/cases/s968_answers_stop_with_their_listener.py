"""The firewall spares an IPsec gateway's answers by TCP from an address outside `local_ts` (docs/tunnels.md)."""

from bugs.cases.k940_connection_from_before_the_guard import PROGRAMS, SITES
from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

SESSION = r"""
start_agent west
await grep -q keeping west-agent.log
at west python3 -uc '
import socket, sys, time
server = socket.create_server(("192.0.2.1", 2222))
print("ready")
session = server.accept()[0]
if sys.argv[1] == "0":
    server.close()
session.sendall(b"first\n")
time.sleep(3)
session.sendall(b"second\n")' "$CONTROL" >server &
await grep -q ready server
at east python3 -uc '
import socket
for line in socket.create_connection(("192.0.2.1", 2222), source_address=("10.2.0.1", 0)).makefile():
    print(line, end="")' >received &
await grep -q first received
sleep 5
grep -q second received || echo "fault: the answers of an accepted connection are dropped"
"""


@bug("S968", "fixed", seconds=15, root=True, programs=PROGRAMS)
def while_a_session_goes_on(control: bool) -> Faults:
    """The server stops listening once it has accepted. In the control it listens on."""
    yield from faults_of(SITES + SESSION, control)
