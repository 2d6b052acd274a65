"""Puts `doctor`'s verdicts beside 240 timed rekeys, with both sites of a pair on one troubled core.

Usage, from the top of the repository: python3 -m journal.measurements.doctor_cpu SITES_CORE OTHER_CORE CONDITION...
A condition is BUSY_LOOPS:NICE:STOPPED_MS:PERIOD_MS, such as 32:0:0:0 or 0:0:300:2000. Results go to standard error.
"""

import asyncio
import json
import os
import signal
import sys
import time
from contextlib import nullcontext, suppress

from bugs.rig import (
    KEYBRAID,
    Background,
    diamond,
    misses,
    rekeys_on_schedule,
    tally,
    up,
)


def verdict(output: str) -> str:
    report = json.loads(output)
    found = [
        f"{check['name']} ({check['verdict']}): {check['found']}"
        for check in report["checks"]
        if check["verdict"] == "risk" or check["name"] in ("cores", "stalls", "rekeys", "west")
    ]
    return f"{'fit' if report['is_fit'] else 'UNFIT'} {found}"


def trial(core: int, loops: int, nice: int, stopped_ms: int, period_ms: int) -> str:
    with up(diamond(kbps=300)) as net:
        net.wait_for_clean_status()
        pids = [pid for site in ("west", "east") if (pid := net[site].pid)]
        for site in "west", "east":
            net[site].pin(core)
            for thread in os.listdir(f"/proc/{net[site].pid}/task"):
                os.setpriority(os.PRIO_PROCESS, int(thread), nice)
        for loop in range(loops):
            net.spawn(f"loop{loop}", "taskset", "-c", core, "sh", "-c", "while :; do :; done")

        def stall() -> str:
            stopped = list(pids)
            for number, seconds in (signal.SIGSTOP, stopped_ms / 1000), (signal.SIGCONT, 0):
                for pid in stopped:
                    with suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(seconds)
            return "ok"

        with Background(1000 / period_ms, stall) if stopped_ms else nullcontext():
            words = KEYBRAID, "--log", "off", "doctor", "--json", "--config", net["west"].config
            doctor = net.spawn("doctor", "taskset", "-c", core, "nice", "-n", nice, *words)
            pids.append(doctor.pid)
            doctor.wait()
            pids.pop()
            calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 19.7, 12.2))
            whole = net.run("doctor", "--json").stdout
    return (
        f"{misses(calls)} of {len(calls)} missed, longest {max(call.took for call in calls) * 1000:.0f} ms {tally(calls)}"
        f"\n  --config: {verdict(net.log('doctor'))}\n  --dir: {verdict(whole)}"
    )


if __name__ == "__main__":
    os.sched_setaffinity(0, [int(sys.argv[2])])
    for condition in sys.argv[3:]:
        print(condition, trial(int(sys.argv[1]), *map(int, condition.split(":"))), file=sys.stderr)
