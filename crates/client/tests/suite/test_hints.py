"""How the Java client acts on what a node's two machines say of each other. `keybraid-etsi` has the same for the others."""

import json
import time
from collections.abc import Callable
from pathlib import Path

from rig import Driver, OnANetwork, SlowMachine, until

COUNTS = "stored_key_count", "max_key_count", "max_key_per_request", "max_key_size", "min_key_size"
NAMES = "source_KME_ID", "target_KME_ID", "master_SAE_ID", "slave_SAE_ID"


def status(key_size: int, header: str = "") -> bytes:
    """A driver prints the key size, which so tells the machines apart."""
    body = json.dumps({**dict.fromkeys(COUNTS, 1), **dict.fromkeys(NAMES, "bob"), "key_size": key_size})
    return f"HTTP/1.1 200 OK\r\n{header}Content-Length: {len(body)}\r\n\r\n{body}".encode()


class Scripted(SlowMachine):
    """`script` is told whether the try is conditional, and gives a delay and a reply."""

    def __init__(self, bundle: Path, script: Callable[[bool], tuple[float, bytes]]) -> None:
        self.script = script
        super().__init__(bundle, 0)

    def reply(self, is_conditional: bool) -> bytes:
        delay, reply = self.script(is_conditional)
        time.sleep(delay)
        return reply


class Hints(OnANetwork):
    def java_at(self, *scripts: Callable[[bool], tuple[float, bytes]]) -> Driver:
        machines = [Scripted(self.dir / "net/nodes/west", script) for script in scripts]
        for machine in machines:
            self.addCleanup(machine.close)
        return self.open("java", "alice", ",".join(machine.url for machine in machines))

    def test_a_patient_caller_is_served_by_a_machine_whose_partner_is_silent(self) -> None:
        def script(is_conditional: bool) -> tuple[float, bytes]:
            return (0, status(16)) if is_conditional else (0.15, status(8))

        alice = self.java_at(script, script)
        until(lambda: alice.ask("status bob") == "status bob 16")

    def test_a_conditional_try_that_is_declined_is_no_answer(self) -> None:
        declined = list[bool]()

        def script(is_conditional: bool) -> tuple[float, bytes]:
            declined.extend([True] * is_conditional)
            return (0, SlowMachine.NO_SUCH_PATH) if is_conditional else (0.15, status(8))

        def has_been_declined() -> bool:
            self.assertEqual(alice.ask("status bob"), "status bob 8")
            return len(declined) >= 3

        alice = self.java_at(script, script)
        until(has_been_declined)

    def test_a_caller_leaves_a_machine_that_passes_its_calls_on(self) -> None:
        alice = self.java_at(lambda _: (0, status(8, "Keybraid-Passed-On: 1\r\n")), lambda _: (0.02, status(16)))
        until(lambda: all(alice.ask("status bob") == "status bob 16" for _ in range(3)))
