"""The Java client finds a machine that has come back under its name at a new address."""

import socket
import subprocess
import threading
from contextlib import suppress

from bugs.rig import ROOT, Faults, bug, diamond, must, run, scratch, stage, up
from bugs.rig.lines import Line

PROGRAM = """
import java.nio.file.Path;

public class Program {
    public static void main(String[] args) throws Exception {
        do {
            try (var alice = keybraid.Client.open(args[0], Path.of(args[1]), Path.of(args[2]), Path.of(args[3]))) {
                alice.status("bob");
                System.out.println("served");
            } catch (keybraid.KeybraidException failure) {
                System.out.println(failure);
            }
        } while (System.in.read() > 0);
    }
}
"""


def forward(listener: socket.socket, to: tuple[str, int]) -> None:
    with suppress(OSError):
        Line().serve(listener, to)


@bug("P2734", "by-timing", "at its old address", seconds=20, programs=["java", "javac"])
def within_the_time_that_java_keeps_a_name(control: bool) -> Faults:
    """In the control Java keeps no name."""
    folder, gson, pipe = scratch(), "/usr/share/java/gson.jar", subprocess.PIPE
    (folder / "Program.java").write_text(PROGRAM)
    must(run("javac", "-cp", gson, "-d", folder, folder / "Program.java", *ROOT.glob("java/src/main/java/keybraid/*.java")))
    with up(diamond()) as net:
        old = socket.create_server((net.new_host(), 0))
        old_host, port = old.getsockname()
        new = socket.create_server((net.new_host(), port))
        for listener in old, new:
            threading.Thread(target=forward, args=(listener, net["west"].address()), daemon=True).start()
        (hosts := folder / "hosts").write_text(f"{old_host} localhost\n")
        options = ["-XX:-UsePerfData", f"-Djdk.net.hosts.file={hosts}", *["-Dsun.net.inetaddr.ttl=0"] * control]
        files = [str(net.dir / name) for name in ("ca.pem", "apps/alice.pem", "apps/alice.key")]
        command = ["java", *options, "-cp", f"{folder}:{gson}", "Program", f"https://localhost:{port}", *files]
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as alice:
            stage((said := alice.stdout and alice.stdout.readline()) == "served\n", f"Alice is served: {said}")
            old.shutdown(socket.SHUT_RDWR)
            hosts.write_text(f"{new.getsockname()[0]} localhost\n")
            if (said := alice.communicate("\n", 60)[0].strip()) != "served":
                yield f"she looks for the machine at its old address: {said}"
