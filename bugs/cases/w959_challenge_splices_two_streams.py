"""Two settlement streams cannot be spliced (crates/keybraid/examples/settlement/stream.rs)."""

import json
import socket
from uuid import UUID

from bugs.cases.s649_settlement_never_starts_at_a_far_site import EXAMPLES
from bugs.rig import Faults, bug, diamond, stage, up, wait_for


@bug("W959", "fixed", seconds=10)
def that_lies_between_their_ids(control: bool) -> Faults:
    """The second sender's challenge is the XOR of the two first IDs. In the control it is nil."""
    stage((EXAMPLES / "settlement-sender").exists(), "`cargo build -p keybraid --examples` has been run")
    with up(diamond()) as net, socket.create_server(("127.0.0.1", 0)) as wire:

        def start(program: str, app: str, node: str, *words: object) -> None:
            net.spawn(program, EXAMPLES / f"settlement-{program}", *net.key_command(app, net.urls(node))[2:], *words)

        def first_id(lines: list[bytes]) -> int:
            return UUID(json.loads(lines[0])["key_id"]).int

        def record(to_pass_for: list[bytes] | None) -> list[bytes]:
            start("sender", "alice", "west", "--peer", "bob", "--to", f"127.0.0.1:{wire.getsockname()[1]}", "--keys", 1)
            with wire.accept()[0] as sender, sender.makefile("rb") as reader:
                lines = [reader.readline()]
                challenge = first_id(lines) ^ first_id(to_pass_for or lines)
                sender.sendall(f"wait\n{UUID(int=challenge)}\n".encode())
                return lines + list(reader)

        first = record(None)
        second = record(None if control else first)
        start("receiver", "bob", "east", "--peer", "alice", "--listen", "127.0.0.1:0")
        wait_for("the receiver", lambda: "listening" in net.log("receiver"))
        with socket.create_connection(("127.0.0.1", int(net.log("receiver").rsplit(":", 1)[1]))) as receiver:
            receiver.sendall(b"".join(first[:10] + second[10:]))
            if net.others["receiver"].wait(20) == 0:
                yield "the receiver accepted the start of one stream and the rest of another"
        print(net.log("receiver"))
