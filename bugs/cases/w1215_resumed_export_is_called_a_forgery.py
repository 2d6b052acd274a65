"""A collector resumes from its cursor, and a machine's exports can be checked oldest first (docs/storage.md#export).

The collector is stopped in order while it catches up. Its next run writes a new file. In the control it adds to the first.
"""

import subprocess

from bugs.rig import KEYBRAID, Faults, bug, deploy, keybraid, must, sites, stage


@bug("W1215", "fixed", seconds=20)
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
        east, head, tail = (net.root / f"{name}.jsonl" for name in ("east", "head", "tail"))
        east.write_text(must(keybraid(*export[:5], "east")).stdout)
        lines = must(keybraid(*export[:6])).stdout.splitlines(keepends=True)
        cut = next(at for at, line in enumerate(lines) if '"more":true' in line) + 1
        head.write_text("".join(lines[:cut]))
        tail.write_text("".join(lines[cut:]))
        cases = {"both runs": (files, True), "the last file alone": (files[-1:], True)}
        if not control:
            cases |= {
                "one run's two files around another machine's": ([head, east, tail], True),
                "a run without its end": ([head, east], False),
                "a run without its start": ([east, tail], False),
            }
        for case, (given, is_whole) in cases.items():
            for verb, *options in ["verify", "--allow-partial"], ["query", "--master", "bob", "--export"]:
                done = keybraid("audit", verb, "--ca", net.dir / "ca.pem", *options, *given)
                if (done.returncode == 0) != is_whole:
                    yield f"`{verb}` of {case} exits with {done.returncode}: {done.stdout[-300:]!r}"
