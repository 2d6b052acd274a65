"""No key's bytes reach a slave under two IDs."""

from uuid import UUID

from bugs.rig import Faults, bug, ids, stage
from bugs.rig.foreign import wait_for_books
from bugs.rig.gateways import joined


@bug("K1012", "fixed", seconds=15)
def after_version_4_ids_is_set(control: bool) -> Faults:
    """The pair has had a key already. In the control, the gateway restarts with the same file."""
    with joined() as (ours, theirs):
        ours.stop("east")
        file = ours["east"].folder / "gateway.toml"
        file.write_text(file.read_text() + ("" if control else "version_4_ids = true\n"))
        ours.start("east")
        ours.settle()
        wait_for_books(ours)
        alice, zoe = ours.client("alice"), theirs.client("zoe")
        alice.token = "one"
        [key] = alice.issue("zoe")
        stage(zoe.collect("alice", [key]) == "ok", "the key is collected")
        again = zoe.insist("alice", "dec_keys", ids([{"key_ID": str(UUID(key["key_ID"], version=4))}]))
        if [it["key"] for it in again.keys] == [key["key"]]:
            yield f"zoe got the same bytes under a second ID, marked only {again.marks}"
