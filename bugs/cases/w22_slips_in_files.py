"""Legal files and commands that are refused or misread. Each control gives its nearest ordinary form."""

import signal
import time

from bugs.rig import Faults, bug, diamond, keybraid, pair, scratch, up

COMPOSED, DECOMPOSED = "zo\u00eb", "zoe\u0308"
TRAFFIC = 'traffic = [{ from = "west", to = "east", pairs = 1 }]\n'


def exit_code(command: str, network: str, rest: str = "") -> int:
    folder = scratch()
    (folder / "n.toml").write_text(network)
    (folder / "s.toml").write_text(f'network = "n.toml"\nhead_start_s = 3\nduration_s = 2\n{rest}')
    return keybraid(command, folder / "s.toml").returncode


@bug("W22", "open", "no links", seconds=8, cores=2)
def a_drill_without_links(control: bool) -> Faults:
    if exit_code("drill", (diamond() if control else pair()).text(), TRAFFIC.replace("east", "west")):
        yield "`drill` fails on a network with no links, which `up` and `simulate` run"


@bug("W22", "open", "for_s = 0", seconds=8, cores=2)
def a_fault_of_no_length(control: bool) -> Faults:
    cut = TRAFFIC + f'fault = [{{ at_s = 1, kind = "link-cut", link = ["west", "north"], for_s = {int(control)} }}]'
    if exit_code("simulate", diamond().text(), cut) != exit_code("drill", diamond().text(), cut):
        yield "`drill` and `simulate` disagree on `for_s = 0`"


@bug("W22", "open", "has none", seconds=1)
def a_fault_of_a_missing_standby() -> Faults:
    kill = TRAFFIC + 'fault = [{ at_s = 1, kind = "node-kill", node = "west", machine = "standby" }]'
    if exit_code("simulate", diamond().text(), kill) != 2:
        yield "a scenario may kill the standby of a node that has none"


@bug("W22", "open", "a link does not", "`enc_keys` does not", seconds=4)
def a_names_other_spelling(control: bool) -> Faults:
    name = COMPOSED if control else DECOMPOSED
    nodes = f'node = [{{ name = "{COMPOSED}" }}, {{ name = "b" }}]\n'
    if exit_code("plan", nodes + f'link = [{{ ends = ["{name}", "b"], kbps = 2 }}]'):
        yield "a link does not find a node by its other spelling"
    with up(diamond(east=["bob", COMPOSED])) as net:
        if net.client("alice").insist(name, "enc_keys").status != 200:
            yield "`enc_keys` does not find a slave by its other spelling"


@bug("W22", "by-timing", "sound link", seconds=12)
def a_short_measurement(control: bool) -> Faults:
    with up(diamond()) as net:
        net.client("alice").issue("bob")
        time.sleep(5)
        if any("yields no key" in net.run("plan", "--seconds", 3 if control else 1).stderr for _ in range(4)):
            yield "`plan --dir` leaves out a sound link as one that yields no key"


@bug("W22", "open", "leaves cluster.json", seconds=3)
def closing_the_terminal_of_up(control: bool) -> Faults:
    # Under `nohup`, `up` would inherit an ignored SIGHUP.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    with up(diamond()) as net:
        net.others["up"].send_signal(signal.SIGTERM if control else signal.SIGHUP)
        net.others["up"].wait(60)
        if (net.dir / "cluster.json").exists():
            yield "`up` leaves cluster.json, with its process IDs"
