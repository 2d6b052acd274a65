"""`audit verify` exits with 1 for an incomplete trail (docs/storage.md).

West's export ends after its first part. The other machines' follow in the same file, and in the control in another.
"""

from bugs.rig import Faults, bug, deploy, diamond, keybraid, must, scratch, stage


@bug("W1023", "fixed", seconds=30)
def in_one_file(control: bool) -> Faults:
    with deploy(diamond(3000)) as net:
        alice = net.client("alice")
        keys = [key for _ in range(60) for key in alice.issue("bob", number=128, size=128)]
        exports = {name: must(net.run("audit export", "--node", name)).stdout for name in net.nodes}
        west = exports.pop("west")
        stage('"more":true' in west, "the export has several parts")
        first_part, others = west[: west.index("\n", west.index('"more":true')) + 1], "".join(exports.values())
        files = []
        for text in [first_part, others] if control else [first_part + others]:
            files.append(scratch() / "trails.jsonl")
            files[-1].write_text(text)
        ca = "--ca", net.dir / "ca.pem"
        if keybraid("audit", "verify", *ca, *files).returncode == 0:
            yield "verify exits with 0 for an export that was cut short"
        found = keybraid("audit", "query", *ca, "--id", keys[-1]["key_ID"], "--export", *files)
        if found.returncode == 0 and not found.stdout:
            yield "query exits with 0, and finds nothing for a key that was issued"
