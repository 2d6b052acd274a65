"""One suite for the Rust, Python and Java clients, against real nodes.

It needs `keybraid` on the path, the Python package, the example `driver` of this crate, and what java/build.sh needs.
A driver takes URL CA CERT KEY DEADLINE_MS, prints `ready` or `bad-credentials`, and closes its client when its input ends.

    new SLAVE COUNT BITS SHIELDED    keys SHIELDED POSSIBLE_REPEAT ID:HEX...
    collect MASTER ID...             the same
    status SLAVE                     status SLAVE KEY_SIZE
    and to any of these              refused REASON, rejected STATUS, or no-answer IS_TEMPORARY
"""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import wraps
from pathlib import Path
from threading import Event
from typing import TypeVar
from uuid import uuid4

from rig import (
    KINDS,
    PATIENCE,
    Driver,
    OnANetwork,
    OverloadedMachine,
    SlowMachine,
    ids,
    java,
    until,
)

Case = TypeVar("Case", bound=OnANetwork)
SELF_SIGNED = "req -x509 -nodes -subj /CN=alice -newkey"


def for_each_client(case: Callable[[Case, str], None]) -> Callable[[Case], None]:
    @wraps(case)
    def run(self: Case) -> None:
        for kind in KINDS:
            with self.subTest(kind):
                case(self, kind)

    return run


class Calls(OnANetwork):
    def test_each_client_collects_each_ones_keys_in_the_order_asked(self) -> None:
        slaves = [self.open(kind, "bob") for kind in KINDS]
        for alice in (self.open(kind, "alice") for kind in KINDS):
            self.assertEqual(alice.ask("status bob"), "status bob 256")
            for bob in slaves:
                made = alice.keys("new bob 3 512 true")
                self.assertEqual([len(key.split(":")[1]) for key in made.keys], [128] * 3)
                self.assertEqual((made.is_shielded, bob.collect(made.keys[::-1]).is_shielded), (True, True))
                self.assertFalse(bob.collect(alice.new()).is_shielded)

    @for_each_client
    def test_a_wrong_request_is_rejected_without_retries(self, kind: str) -> None:
        began, alice = time.monotonic(), self.open(kind, "alice")
        for request in ("new bob 1 129 false", "new bob 129 256 false", "new no/body?é 1 256 false", "status alice"):
            self.assertEqual(alice.ask(request), "rejected 400")
        self.assertEqual(self.open(kind, "bob", self.urls("north")).ask("status alice"), "rejected 401")
        self.assertLess(time.monotonic() - began, PATIENCE)

    @for_each_client
    def test_a_lasting_refusal_has_its_reason(self, kind: str) -> None:
        slow = self.open(kind, "slow", deadline=1)
        until(lambda: slow.ask("new bob 4 256 false") == "refused ratelimit")

    @for_each_client
    def test_a_reply_that_is_lost_costs_no_key(self, kind: str) -> None:
        west, east = self.relay("west"), self.relay("east")
        alice, bob = self.open(kind, "alice", west.url), self.open(kind, "bob", east.url)
        bob.collect(alice.new())
        west.loses = east.loses = 1
        # Only a retry under the same token has no mark.
        self.assertFalse(bob.collect(alice.new()).is_repeat)
        self.assertEqual((west.loses, east.loses), (0, 0))

    @for_each_client
    def test_a_collection_that_failed_can_be_repeated_in_parts_and_only_once(self, kind: str) -> None:
        east, keys = self.relay("east"), self.open(kind, "alice").new(3)
        bob = self.open(kind, "bob", east.url, deadline=1)

        def answer(request: str) -> str:
            return until(lambda: "" if (said := bob.ask(request)).startswith(("no-answer", "refused")) else said)

        answer("status alice")
        east.loses = 1_000_000
        self.assertEqual(bob.ask(f"collect alice {ids(keys)}"), "no-answer true")
        east.loses = 0
        for part in (keys[2:], keys[1::-1]):
            self.assertEqual(answer(f"collect alice {ids(part)}").split()[3:], part)
        answer("status alice")
        self.assertEqual(answer(f"collect alice {ids(keys[:1])}"), "rejected 400")

    @for_each_client
    def test_a_crash_leaves_the_last_key_and_a_close_does_not(self, kind: str) -> None:
        url, keys = self.active("east")["url"], self.open(kind, "alice").new()
        bob = self.open(kind, "bob", url)
        bob.collect(keys)
        bob.kill()
        bob = self.open(kind, "bob", url)
        self.assertTrue(bob.collect(keys).is_repeat)
        bob.close()
        self.assertEqual(self.open(kind, "bob", url).ask(f"collect alice {ids(keys)}"), "rejected 400")

    @for_each_client
    def test_a_crash_leaves_the_last_key_after_a_connection_has_died_in_silence(self, kind: str) -> None:
        """L2562"""
        east, keys = self.relay("east"), self.open(kind, "alice").new()
        bob = self.open(kind, "bob", east.url)
        self.assertEqual(bob.ask("status alice"), "status alice 256")
        east.dead = east.accepted
        bob.collect(keys)
        # The client gives up the dead connection meanwhile.
        time.sleep(1.5)
        bob.kill()
        self.assertTrue(self.open(kind, "bob", east.url).collect(keys).is_repeat)

    @for_each_client
    def test_a_dead_handshake_holds_up_only_one_try(self, kind: str) -> None:
        """P2563"""
        west = self.relay("west")
        west.dead = 1
        self.assertEqual(self.open(kind, "alice", west.url, deadline=9).ask("status bob"), "status bob 256")

    def test_java_tries_no_second_connection_of_those_that_died_together(self) -> None:
        """P2570. A second try on a dead one would last until the sixth second."""
        west = self.relay("west")
        alice = self.open("java", "alice", west.url, deadline=5.9)
        until(lambda: alice.ask("crowd bob") and west.accepted > 1)
        west.dead = west.accepted
        self.assertEqual(alice.ask("status bob"), "status bob 256")

    @for_each_client
    def test_a_certificate_that_either_end_turns_down_is_final(self, kind: str) -> None:
        self.openssl(f"{SELF_SIGNED} ec -pkeyopt ec_paramgen_curve:P-256 -keyout other.key -out other.pem")
        other, ca, limited = self.dir / "other.pem", Path(self.cluster["ca"]).read_text(), self.dir / "limited.pem"
        drivers = [self.open(kind, "alice", ca=other), self.open(kind, "alice", cert=other, key=self.dir / "other.key")]
        for mark in ("does not trust the next certificate. It only completes the chain.", "trusts the next certificate only for these roles: application"):
            limited.write_text(f"{other.read_text()}# Keybraid {mark}\n{ca}")
            drivers.append(self.open(kind, "alice", ca=limited))
        self.assertEqual([driver.ask("status bob") for driver in drivers], ["no-answer false"] * 4)

    @for_each_client
    def test_the_node_must_have_the_name_that_was_called(self, kind: str) -> None:
        relay = self.relay("west", "127.0.0.2")
        self.assertEqual(self.open(kind, "alice", relay.url).ask("status bob"), "no-answer false")

    @for_each_client
    def test_files_are_read_as_people_save_them(self, kind: str) -> None:
        own, both = self.cluster["apps"]["alice"], self.dir / "both.pem"
        self.openssl(f"ec -in {own['key']} -out sec1.key")
        text = "".join(Path(name).read_text() for name in (self.cluster["ca"], self.dir / "sec1.key", own["cert"]))
        both.write_text("\ufeff" + text.replace("\n", "\r\n"), encoding="utf-8")
        self.assertEqual(self.open(kind, "alice", cert=both, key=both).ask("status bob"), "status bob 256")
        for key in (self.dir / "missing.key", self.cluster["apps"]["bob"]["key"], own["cert"]):
            self.assertEqual(self.open(kind, "alice", key=key).greeting, "bad-credentials")

    def test_needless_second_tries_have_a_budget(self) -> None:
        def second_tries(kind: str) -> tuple[int, int]:
            """All of them, and those that came sooner than a client with no budget left would make one."""
            usual, other = (SlowMachine(self.dir / "net/nodes/west", delay) for delay in (0.1, PATIENCE))
            for machine in usual, other:
                self.addCleanup(machine.close)
            alice, early = self.open(kind, "alice", f"{usual.url},{other.url}"), 0
            for _ in range(6):
                began = time.monotonic()
                self.assertEqual(alice.ask("status bob"), "rejected 400")
                early += any(0 < asked - began < 0.2 for asked in other.asked)
                # A client is patient anyway for 2 s after a slow answer.
                time.sleep(2.1)
                conditional = sum(at > began for at in usual.asked_conditionally + other.asked_conditionally)
                self.assertLessEqual(conditional, 2, f"{kind}'s conditional tries in one call")
            return len(other.asked), early

        with ThreadPoolExecutor(len(KINDS)) as pool:
            for kind, (made, early) in zip(KINDS, pool.map(second_tries, KINDS), strict=True):
                self.assertLessEqual(early, 2, f"{kind} made {made} second tries")

    @for_each_client
    def test_a_pause_holds_back_only_that_pairs_new_keys(self, kind: str) -> None:
        """P2670. The pause is at least 1 s, so a call that it holds back is refused at its deadline."""
        machine = OverloadedMachine(self.dir / "net/nodes/west", delay=0)
        self.addCleanup(machine.close)
        alice = self.open(kind, "alice", machine.url, deadline=0.5)
        until(lambda: alice.ask("status bob") == "rejected 400")
        until(lambda: alice.ask("new bob 1 256 false") == "refused overloaded")
        for other in ("new carol 1 256 false", f"collect bob {uuid4()}", "status bob"):
            self.assertNotEqual(alice.ask(other), "refused overloaded")
        for _ in range(3):
            alice.ask("new bob 1 256 false")
        # A stall can keep one or two refusals from being read in time.
        self.assertLessEqual(sum(at < machine.asked[0] + 1 for at in machine.asked), 3)

    def test_java_reads_pkcs12_and_every_kind_of_key_and_its_parsers_bear_damage(self) -> None:
        own = self.cluster["apps"]["alice"]
        self.openssl(f"pkcs12 -export -in {own['cert']} -inkey {own['key']} -passout pass:secret -out alice.p12")
        right, wrong = (self.open("java", "alice", cert=self.dir / "alice.p12", key=word) for word in ("secret", "guess"))
        self.assertEqual((right.ask("status bob"), wrong.greeting), ("status bob 256", "bad-credentials"))
        kinds = {"rsa": "rsa:2048", "ed": "ed25519", "ec": "ec -pkeyopt ec_paramgen_curve:P-384"}
        for name, kind in kinds.items():
            self.openssl(f"{SELF_SIGNED} {kind} -keyout k -out c")
            self.openssl(f"pkey -in k -out {name}" + ("" if name == "ed" else " -traditional"))
            (self.dir / name).write_text((self.dir / name).read_text() + (self.dir / "c").read_text())
        subprocess.run([*java(), "keybraid.Fuzz", *kinds], cwd=self.dir, check=True)


class UnderLoad(OnANetwork):
    def rekey_through(self, *faults: Callable[[], object]) -> None:
        """All three clients rekey at once. No call fails, and no key comes twice."""
        both_sites = f"{self.urls('west')};{self.urls('south')}"
        pairs, history = [(self.open(kind, "alice", both_sites), self.open(kind, "bob")) for kind in KINDS], list[str]()

        def rekey(alice: Driver, bob: Driver, has_struck: Event) -> None:
            waiting, left = alice.new(), 10
            while left := left - has_struck.is_set():
                # One key is always on its way, so each failure meets one.
                newer = alice.new()
                history.extend(bob.collect(waiting).keys)
                waiting = newer
                time.sleep(0.02)
            history.extend(bob.collect(waiting).keys)

        for fault in faults:
            with ThreadPoolExecutor(len(pairs)) as pool:
                goal, has_struck = len(history) + 30, Event()
                threads = [pool.submit(rekey, *pair, has_struck) for pair in pairs]
                try:
                    while len(history) < goal and not any(thread.done() for thread in threads):
                        time.sleep(0.01)
                    fault()
                finally:
                    has_struck.set()
            for thread in threads:
                thread.result()
        self.assertEqual({len({key.split(":")[part] for key in history}) for part in (0, 1)}, {len(history)})


class Takeover(UnderLoad):
    def test_no_call_fails_through_a_kill_and_a_pause(self) -> None:
        doomed, sleeper = self.active("west"), self.active("east")
        self.rekey_through(lambda: os.kill(doomed["pid"], signal.SIGKILL), lambda: self.pause(sleeper))


class Recovery(UnderLoad):
    def test_no_call_fails_through_the_loss_of_a_site(self) -> None:
        def fall_silent() -> None:
            for machine in self.machines("west"):
                self.pause(machine)

        self.active("west")
        self.rekey_through(fall_silent)
