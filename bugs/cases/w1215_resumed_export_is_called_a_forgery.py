"""A collector resumes from its cursor, and a machine's exports can be checked oldest first (docs/storage.md#export).

The collector is stopped in order while it catches up. Its next run writes a new file. In the control it adds to the first.
"""

import subprocess

from bugs.rig import KEYBRAID, Faults, bug, deploy, keybraid, must, sites, stage


@bug("W1215", "open", "rewritten after the node signed", seconds=20)
def in_a_new_file(control: bool) -> Faults:
    with deploy(sites(5000)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        for _ in range(160):
            bob.collect("alice", alice.issue("bob", number=128, size=128))
        export = ["audit", "export", "--dir", str(net.dir), "--node", "west", "--cursor", str(net.root / "cursor")]
        with subprocess.Popen([KEYBRAID, *export, "--follow"], stdout=subprocess.PIPE, text=True) as collector:
            assert collector.stdout
            first = collector.stdout.readline()
            collector.terminate()
            first += collector.stdout.read()
        rest = must(keybraid(*export)).stdout
        stage(collector.returncode == 0 and rest, "the collector stopped in order, before the trail's end")
        texts = [first + rest] if control else [first, rest]
        files = [net.root / f"{number}.jsonl" for number in range(len(texts))]
        for file, text in zip(files, texts):
            file.write_text(text)
        verified = keybraid("audit", "verify", "--allow-partial", "--ca", net.dir / "ca.pem", *files)
        if verified.returncode:
            yield f"both exports exited with 0, and `verify` says {verified.stdout!r}"
