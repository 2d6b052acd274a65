"""A collector resumes from its cursor, and a crash leaves no line unsigned (docs/storage.md#export).

The collector is killed while it writes a part. Its next run writes a new file. In the control it adds to the first.
"""

import subprocess

from bugs.rig import KEYBRAID, Faults, bug, deploy, keybraid, must, sites, stage


@bug("W1300", "open", "exits with", seconds=10)
def in_a_new_file(control: bool) -> Faults:
    with deploy(sites(5000)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        for _ in range(30):
            bob.collect("alice", alice.issue("bob", number=128, size=128))
        export = ["audit", "export", "--dir", str(net.dir), "--node", "west", "--cursor", str(net.root / "cursor")]
        with subprocess.Popen([KEYBRAID, *export, "--follow"], stdout=subprocess.PIPE, text=True) as collector:
            assert collector.stdout
            first = collector.stdout.readline()
            collector.kill()
            collector.wait()
            first += collector.stdout.read()
        stage("attestation" not in first, "the collector was killed within a part")
        rest = must(keybraid(*export)).stdout
        for case, kept in ("every byte", first), ("whole lines", first[: first.rindex("\n") + 1]):
            texts = [kept + rest] if control else [kept, rest]
            files = [net.root / f"{number}.jsonl" for number in range(len(texts))]
            for file, text in zip(files, texts):
                file.write_text(text)
            for verb, *options in ["verify", "--allow-partial"], ["query", "--master", "alice", "--export"]:
                done = keybraid("audit", verb, "--ca", net.dir / "ca.pem", *options, *files)
                if done.returncode:
                    yield f"with {case} kept, `{verb}` exits with {done.returncode}: {(done.stderr + done.stdout)[:400]!r}"
