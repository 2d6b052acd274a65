"""A revocation does not wait for a person who is reading (journal/bugs/A3047.md)."""

import subprocess

from bugs.rig import KEYBRAID, Faults, bug, deploy, small, stage, within


@bug("A3095", "fixed", seconds=25)
def apply_dry_run_to_a_pager(control: bool) -> Faults:
    """The output is longer than a pipe holds, and is read only in part. In the control it is read to its end."""
    with deploy(small()) as net:
        alice, more = net.caller("alice"), "".join(f', "a-new-application-{n}"' for n in range(3000))
        net.file.write_text(net.must("export").stdout.replace('"bob"', f'"bob"{more}', 1))
        words = [KEYBRAID, "admin", "--dir", net.dir, "apply", net.file, "--dry-run"]
        net.others["plan"] = plan = subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE)
        stage(plan.stdout and plan.stdout.read(-1 if control else 100), "apply printed nothing")
        net.spawn("revoke", KEYBRAID, "admin", "--dir", net.dir, "revoke", "alice")
        if not within(15, lambda: alice.call("bob", "status").status == 401):
            yield f"15 s into `revoke`, Alice is still served. It has printed {net.log('revoke')!r}"
