"""No key's bytes reach a slave under two IDs, and a pair keeps the form of its first key (docs/gateways.md)."""

import sqlite3
from contextlib import closing, suppress
from uuid import UUID

from bugs.rig import Faults, Net, bug, must, run, stage, within
from bugs.rig.foreign import wait_for_books
from bugs.rig.gateways import joined


def lose_the_gateways_disk(net: Net, setting: str) -> None:
    """Alice's node takes no new connection until the table is deleted, so the book cannot be copied yet."""
    net.kill("east")
    net["east"].wipe()
    file, (host, port) = net["east"].folder / "gateway.toml", net["west"].address()
    file.write_text(file.read_text() + setting)
    rule = f"ip daddr {host} tcp dport {port} tcp flags syn drop"
    must(
        run(
            "nft",
            f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}",
        )
    )
    net.start("east")
    net.settle()


@bug("K1114", "fixed", seconds=25, root=True, programs=["nft"])
def at_a_retry(control: bool) -> Faults:
    """In the control, `version_4_ids` stays as it was."""
    with joined() as (ours, theirs):
        alice, zoe = ours.client("alice", timeout=60), theirs.client("zoe")
        alice.token = "one"
        [key] = alice.issue("zoe")
        stage(zoe.collect("alice", [key]) == "ok", "the key is collected")
        lose_the_gateways_disk(ours, "" if control else "version_4_ids = true\n")
        alias = key | {"key_ID": str(UUID(key["key_ID"], version=4))}
        if within(
            15,
            lambda: (
                alice.call("zoe", "enc_keys") and zoe.collect("alice", [alias]) == "ok"
            ),
        ):
            yield "zoe got the same bytes under a second ID"


def has_a_form(net: Net) -> bool:
    with (
        suppress(sqlite3.Error),
        closing(
            sqlite3.connect(f"file:{net['east'].data}/crossings.db?mode=ro", uri=True)
        ) as book,
    ):
        return bool(
            book.execute(
                "SELECT 1 FROM keys WHERE substr(pad, 1, 6) = zeroblob(6)"
            ).fetchall()
        )
    return False


@bug("K1114", "fixed", seconds=40, root=True, programs=["nft"])
def after_the_next_start(control: bool) -> Faults:
    """The book has caught up by then. The control is the same."""
    with joined() as (ours, _):
        alice = ours.client("alice", timeout=60)
        alice.issue("zoe")
        lose_the_gateways_disk(ours, "" if control else "version_4_ids = true\n")
        within(30, lambda: alice.call("zoe", "enc_keys").keys or has_a_form(ours))
        must(run("nft", "delete table ip cut"))
        ours.stop("east")
        ours.start("east")
        ours.settle()
        wait_for_books(ours)
        alice.token = "new"
        if (outcome := alice.insist("zoe", "enc_keys", seconds=10).outcome) != "ok":
            yield f"a new token got only {outcome}"
