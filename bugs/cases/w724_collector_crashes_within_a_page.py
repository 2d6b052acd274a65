"""An export that resumes from its cursor leaves no line unsigned, even if the node has lost its disk (docs/storage.md#export)."""

import subprocess

from bugs.rig import KEYBRAID, Faults, Shape, bug, scratch, stage, up


@bug("W724", "fixed", seconds=10)
def and_the_node_loses_its_disk(control: bool) -> Faults:
    with up(Shape({"a": ["alice", "amy"]}, [])) as net:
        folder, alice = scratch(), net.client("alice")
        keys = [key["key_ID"] for _ in range(30) for key in alice.issue("amy", number=50)]
        words = ["--node", "a", "--cursor", str(folder / "cursor")]
        # The page is several times what a pipe holds.
        with subprocess.Popen([KEYBRAID, "audit", "export", "--dir", net.dir, *words], stdout=subprocess.PIPE) as first:
            assert first.stdout
            written = first.stdout.readline().decode()
            first.kill()
            first.wait()
        stage(written and "attestation" not in written and not (folder / "cursor").exists(), "a crash within a page")
        net.kill("a")
        if not control:
            net["a"].wipe()
        net.start("a")
        net.settle()
        (folder / "export").write_text(written + net.run("audit export", *words).stdout)
        query = net.run("audit query", "--id", keys[-1], "--export", folder / "export")
        if keys[-1] not in query.stdout:
            yield f"the collector's file gives no answer: {query.stderr}"
