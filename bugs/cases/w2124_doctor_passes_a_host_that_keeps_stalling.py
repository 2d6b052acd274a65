"""`doctor` exits with 1 if the 200 ms is at risk (docs/diagnosis.md)."""

import json
import signal
import time

from bugs.rig import KEYBRAID, Faults, bug, diamond, up


def stopped(for_s: float, each_s: float) -> Faults:
    with up(diamond()) as net:
        doctor = net.spawn("doctor", KEYBRAID, "--log", "off", "doctor", "--json", "--config", net["west"].config)
        while doctor.poll() is None:
            for number, seconds in (signal.SIGSTOP, for_s), (signal.SIGCONT, each_s - for_s):
                doctor.send_signal(number)
                time.sleep(seconds)
        if json.loads(net.log("doctor"))["is_fit"]:
            yield "it is called fit"


@bug("W2124", "fixed", seconds=20)
def for_300_ms_in_two_seconds() -> Faults:
    yield from stopped(0.3, 2)


@bug("W2274", "fixed", seconds=25)
def for_250_ms_in_five_seconds() -> Faults:
    yield from stopped(0.25, 5)
