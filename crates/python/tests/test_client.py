"""The installed package, against real nodes. Needs `keybraid` on the path."""

import asyncio
import json
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import requests
from keybraid import (
    AsyncClient,
    BadCredentials,
    Client,
    Key,
    NoAnswer,
    Refused,
    Rejected,
    Status,
)
from openapi_core import OpenAPI
from openapi_core.contrib.requests import (
    RequestsOpenAPIRequest,
    RequestsOpenAPIResponse,
)

AnyClient = TypeVar("AnyClient", Client, AsyncClient)
SMALL = Path(__file__).parents[3] / "examples/small.toml"
OPENAPI = Path(__file__).parents[3] / "docs/openapi.yaml"
HOMES = {"alice": "west", "bob": "east"}
PATIENCE = 60.0
# Keys that the slave's node already has are issued for this long after it falls silent (docs/threat-model.md).
TRUSTED_SILENCE = 3.0


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)


class OnANetwork(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.dir / "fast.toml").write_text(SMALL.read_text().replace(".0, swing", "0.0, swing"))
        command = ["keybraid", "up", "fast.toml", "--dir", "net", "--standbys", "--log", "error"]
        up = subprocess.Popen(command, cwd=self.dir, stdout=subprocess.DEVNULL)
        self.addCleanup(up.wait)
        self.addCleanup(up.terminate)
        until((self.dir / "net/cluster.json").exists)
        self.cluster = json.loads((self.dir / "net/cluster.json").read_text())

    def machines(self, app: str) -> list[dict[str, Any]]:
        node = self.cluster["nodes"][HOMES[app]]
        return [node, node["standby"]]

    def active(self, app: str) -> int:
        def is_active(machine: dict[str, Any]) -> bool:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(machine["monitor"] + "/metrics") as page:
                return b'role="active"} 1' in page.read()

        return int(next(filter(is_active, self.machines(app)))["pid"])

    def pause(self, pid: int) -> None:
        os.kill(pid, signal.SIGSTOP)
        self.addCleanup(os.kill, pid, signal.SIGCONT)

    def open(self, kind: type[AnyClient], app: str, deadline: float = PATIENCE) -> AnyClient:
        url, own = ",".join(machine["url"] for machine in self.machines(app)), self.cluster["apps"][app]
        return kind(url, ca=Path(self.cluster["ca"]), cert=own["cert"], key=own["key"], deadline=deadline)

    def test_no_call_fails_and_no_key_repeats_through_a_kill_and_a_pause(self) -> None:
        alice, bob, stop = self.open(Client, "alice"), self.open(Client, "bob"), threading.Event()
        histories: list[list[tuple[Key, Key]]] = [[] for _ in range(8)]

        def rekey(history: list[tuple[Key, Key]]) -> None:
            while not stop.wait(0.01):
                key = alice.new_key("bob")
                history.append((key, bob.collect_key("alice", key.id)))

        def each_thread_goes_on() -> None:
            goals = [len(history) + 30 for history in histories]
            until(lambda: all(map(int.__ge__, map(len, histories), goals)) or any(thread.done() for thread in threads))

        with ThreadPoolExecutor(len(histories)) as pool:
            threads = [pool.submit(rekey, history) for history in histories]
            try:
                each_thread_goes_on()
                os.kill(self.active("alice"), signal.SIGKILL)
                each_thread_goes_on()
                self.pause(self.active("bob"))
                each_thread_goes_on()
            finally:
                stop.set()
        for thread in threads:
            thread.result()
        for history in histories:
            self.assertEqual([(key.id, key.bytes) for key, _ in history], [(key.id, key.bytes) for _, key in history])
            self.assertEqual([key.id for key, _ in history], sorted(key.id for key, _ in history))
        keys = [key for history in histories for key, _ in history]
        self.assertEqual({len({key.id for key in keys}), len({key.bytes for key in keys})}, {len(keys)})

    def test_replies_are_as_the_openapi_file_says(self) -> None:
        described = OpenAPI.from_file_path(str(OPENAPI))

        def call(app: str, path: str, body: dict[str, Any] | None = None) -> requests.Response:
            own, url = self.cluster["apps"][app], f"{self.machines(app)[0]['url']}/api/v1/keys/{path}"
            with requests.Session() as session:
                session.trust_env, session.verify, session.cert = False, self.cluster["ca"], (own["cert"], own["key"])
                reply = session.post(url, json=body) if body else session.get(url)
            described.validate_response(RequestsOpenAPIRequest(reply.request), RequestsOpenAPIResponse(reply))
            return reply

        def served(app: str, path: str, body: dict[str, Any] | None = None) -> None:
            until(lambda: call(app, path, body).status_code == 200)

        first, *rest = self.open(Client, "alice").new_keys("bob", 3)
        served("alice", "bob/status")
        served("alice", "bob/enc_keys?number=2&size=128")
        served("alice", "bob/enc_keys", {"extension_mandatory": [{"keybraid_shielded": True}]})
        served("bob", f"alice/dec_keys?key_ID={first.id}")
        served("bob", "alice/dec_keys", {"key_IDs": [{"key_ID": str(key.id)} for key in rest]})
        until(lambda: call("alice", "nobody/enc_keys").status_code == 400)
        until(lambda: call("alice", "bob/enc_keys?number=128&size=8192").status_code == 503)

    def test_tasks_share_a_client_through_a_takeover_and_can_cancel(self) -> None:
        async def run() -> None:
            async with self.open(AsyncClient, "alice") as alice, self.open(AsyncClient, "bob") as bob:
                self.assertEqual((await alice.status("bob"))["slave_SAE_ID"], "bob")
                keys = await asyncio.gather(*(alice.new_key("bob") for _ in range(50)))
                self.pause(self.active("bob"))
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(bob.collect_key("alice", keys[0].id), 0.01)
                collected = await asyncio.gather(*(bob.collect_key("alice", key.id) for key in keys))
                self.assertEqual([key.bytes for key in collected], [key.bytes for key in keys])

        asyncio.run(run())

    def test_a_collection_that_is_cancelled_after_its_reply_came_loses_no_key(self) -> None:
        """L180"""

        async def run() -> None:
            async with self.open(AsyncClient, "alice") as alice, self.open(AsyncClient, "bob") as bob:
                key, other = await alice.new_keys("bob", 2)
                collection = asyncio.create_task(bob.collect_key("alice", key.id))
                await asyncio.sleep(0)
                # The reply comes while the event loop is busy.
                time.sleep(1)  # noqa: ASYNC251
                collection.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await collection
                await bob.collect_key("alice", other.id)
                self.assertEqual(await bob.collect_key("alice", key.id), key)
                await bob.status("alice")
                with self.assertRaises(Rejected):
                    await bob.collect_key("alice", key.id)

        asyncio.run(run())

    def test_a_key_that_no_call_returned_outlasts_later_calls_and_a_close(self) -> None:
        """L2872"""
        with self.open(Client, "alice") as alice:
            keys = alice.new_keys("bob", 2)
        for later_calls, key in enumerate(keys):
            with self.open(Client, "bob") as bob:
                with mock.patch("keybraid._client.Key", side_effect=KeyboardInterrupt), self.assertRaises(KeyboardInterrupt):
                    bob.collect_key("alice", key.id)
                for _ in range(later_calls):
                    bob.status("alice")
            with self.open(Client, "bob") as bob:
                self.assertEqual(bob.collect_key("alice", key.id).bytes, key.bytes)

    def test_a_key_is_kept_until_a_call_returns_it(self) -> None:
        """L747"""
        with self.open(Client, "alice") as alice, self.open(Client, "bob") as bob:
            first, second = alice.new_keys("bob", 2)
            for _ in range(2):
                # As when a signal comes after the reply.
                with mock.patch("keybraid._client.Key", side_effect=KeyboardInterrupt), self.assertRaises(KeyboardInterrupt):
                    bob.collect_keys("alice", [first.id, second.id])
                bob.status("alice")
            third = alice.new_key("bob")
            self.assertEqual(bob.collect_keys("alice", [third.id, second.id]), [third, second])
            self.assertEqual(bob.collect_key("alice", first.id), first)
            with self.assertRaises(Rejected):
                bob.collect_key("alice", first.id)

    def test_batches_errors_and_the_life_of_a_client(self) -> None:
        with self.open(Client, "alice") as alice, self.open(Client, "bob") as bob:
            self.assertLessEqual(Status.__required_keys__, alice.status("bob").keys())
            keys = alice.new_keys("bob", 3, bits=512, shielded=True)[::-1]
            self.assertEqual([(len(key.bytes), key.shielded) for key in keys], [(64, True)] * 3)
            self.assertEqual(bob.collect_keys("alice", (str(key.id) for key in keys)), keys)
            self.assertNotIn("bytes", repr(keys[0]))
            with self.assertRaisesRegex(Rejected, "multiple of 8") as rejected:
                alice.new_keys("bob", bits=129)
            self.assertEqual(pickle.loads(pickle.dumps(rejected.exception)).status, 400)
            self.assertRaises(ValueError, bob.collect_key, "alice", "no ID")
            if (child := os.fork()) == 0:
                try:
                    alice.new_key("bob")
                finally:
                    os._exit(0 if "after a fork" in str(sys.exc_info()[1]) else 1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            key = alice.new_key("bob")
        self.assertRaisesRegex(RuntimeError, "closed", alice.new_key, "bob")
        self.assertRaises(Rejected, self.open(Client, "bob").collect_keys, "alice", [key.id for key in keys])

        with self.assertRaises(OSError), self.open(Client, "bob") as bob:
            bob.collect_key("alice", key.id)
            raise OSError("the key could not be saved")
        again = self.open(Client, "bob").collect_key("alice", key.id)
        self.assertEqual((again.bytes, again.possible_repeat), (key.bytes, True))

        for machine in self.machines("bob"):
            self.pause(machine["pid"])
        paused, alice, unasked = time.monotonic(), self.open(Client, "alice", deadline=2), []
        time.sleep(1)
        with self.assertRaises(Refused) as refused:
            while True:
                began = time.monotonic()
                unasked.append(alice.new_key("bob"))
                self.assertLess(began - paused, TRUSTED_SILENCE)
        self.assertEqual((refused.exception.reason, refused.exception.is_temporary), ("peer_unreachable", True))
        with self.assertRaises(NoAnswer) as silence:
            self.open(Client, "bob", deadline=0.2).status("alice")
        self.assertTrue(silence.exception.is_temporary)
        began = time.monotonic()
        threading.Timer(0.1, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]).start()
        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        self.assertRaises(KeyboardInterrupt, self.open(Client, "bob").status, "alice")
        self.assertLess(time.monotonic() - began, PATIENCE / 2)
        for machine in self.machines("bob"):
            os.kill(machine["pid"], signal.SIGCONT)
        for key in unasked:
            self.assertEqual(self.open(Client, "bob").collect_key("alice", key.id).bytes, key.bytes)

        files = {"ca": self.cluster["ca"], **{name: self.cluster["apps"]["bob"][name] for name in ("cert", "key")}}
        self.assertRaisesRegex(BadCredentials, "missing.pem", Client, "https://localhost:1", **files | {"ca": "missing.pem"})
        self.assertRaises(ValueError, Client, "localhost", **files)
        for deadline in (0, -1, float("nan")):
            self.assertRaises(ValueError, Client, "https://localhost:1", **files, deadline=deadline)
