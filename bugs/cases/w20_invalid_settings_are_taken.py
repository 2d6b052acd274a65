"""`node --check` refuses settings that cannot work.

If it takes one, the edit is put in force, to show the harm. In each control the file stays harmless.
"""

import re
import signal
import time
import tomllib
from collections.abc import Callable

from bugs.rig import Faults, bug, diamond, keybraid, up, within
from bugs.rig.machine import Machine


def is_taken(machine: Machine, change: Callable[[str], str], control: bool) -> bool:
    time.sleep(2)
    if not control:
        machine.config.write_text(change(machine.config.read_text()))
    return keybraid("node", "--config", machine.config, "--check").returncode == 0


def stops_the_node(change: Callable[[str], str], control: bool) -> Faults:
    with up(diamond()) as net:
        if is_taken(net["west"], change, control):
            net.stop("west")
            net.start("west")
            if not net["west"].comes_up():
                yield f"the file is valid, but the node does not start: {net['west'].last_words()}"


@bug("W20", "open", "does not start", seconds=5)
def a_storage_key_that_names_no_file(control: bool) -> Faults:
    yield from stops_the_node(lambda text: text.replace('"storage.key"', '"storage.kye"'), control)


@bug("W20", "open", "does not start", seconds=5)
def two_listeners_on_one_port(control: bool) -> Faults:
    def share(text: str) -> str:
        return re.sub("peer_listen.*", f'peer_listen = "{tomllib.loads(text)["api_listen"]}"', text)

    yield from stops_the_node(share, control)


@bug("W20", "open", "no more key", seconds=40)
def no_devices(control: bool) -> Faults:
    with up(diamond()) as net:
        if is_taken(net["west"], lambda text: text.split("[[device]]")[0], control):
            net["west"].signal(signal.SIGHUP)
            if within(10 if control else 45, lambda: "no-key" in net["west"].alarms()):
                yield "the file is valid, but the links get no more key"


@bug("W20", "open", "cannot collect", seconds=10)
def a_lifetime_of_zero(control: bool) -> Faults:
    with up(diamond()) as net:
        time.sleep(2)
        net["west"].set("limits", key_lifetime_s=60 if control else 0)
        if keybraid("node", "--config", net["west"].config, "--check").returncode == 0:
            net["west"].signal(signal.SIGHUP)
            time.sleep(1)
            keys = net.client("alice").issue("bob")
            time.sleep(4)
            if net.client("bob").collect("alice", keys) == "400":
                yield "the file is valid, but alice gets keys that bob cannot collect"
