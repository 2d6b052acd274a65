"""The stunnel recipe of docs/skip.md must start again after stunnel is killed, or its machine loses power."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress

from bugs.rig import ROOT, Faults, bug, deploy, run, scratch, small, stage
from bugs.rig.net import BASE_PORT


@bug("S10", "open", "already in use", seconds=10, programs=["stunnel4", "openssl"])
def after_a_kill() -> Faults:
    with deploy(small(60), hosts=2) as net:
        folder, (host, port), psk = scratch(), net["east"].address(), os.urandom(32).hex()
        listener = f"{host}:{BASE_PORT + 100}"

        def localised(text: str) -> str:
            text = text.replace("/var/lib/keybraid-skip", str(folder)).replace("localhost:7443", f"{host}:{port}")
            return text.replace("checkHost = localhost", f"checkIP = {host}").replace("0.0.0.0:8443", listener)

        for file in ROOT.glob("examples/stunnel*"):
            (folder / file.name).write_text(localised(file.read_text()))
        for name in "ca.pem", "apps/bob.pem", "apps/bob.key":
            shutil.copy(net.dir / name, folder)
        (folder / "bob.psk").touch(0o600)
        (folder / "bob.psk").write_text(f"router-7:{psk}\n")
        recipe = (ROOT / "docs/skip.md").read_text().split("```sh")[1].split("```")[0].strip().splitlines()[-1]

        def start_call_and_kill() -> tuple[bool, str]:
            stunnel = subprocess.Popen(
                localised(recipe), shell=True, cwd=folder, stderr=subprocess.PIPE, text=True, process_group=0
            )
            try:
                time.sleep(2)
                router = ["-connect", listener, "-tls1_2", "-psk_identity", "router-7", "-psk", psk]
                call = "GET /capabilities HTTP/1.1\r\nConnection: close\r\n\r\n"
                reply = run("openssl", "s_client", "-quiet", *router, input=call, timeout=20).stdout
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(stunnel.pid, signal.SIGKILL)
            return reply.startswith("HTTP/1.1 200"), stunnel.communicate()[1]

        stage(*start_call_and_kill())
        is_served, log = start_call_and_kill()
        if not is_served:
            yield f"no answer after the second start: {[line for line in log.splitlines() if 'already in use' in line]}"
