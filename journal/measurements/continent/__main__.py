"""Each host is started once, with the time of the run's start, and follows its own schedule. `keybraid` is on the path."""

import argparse
from pathlib import Path

from .changes import stream
from .host import take_part
from .prepare import prepare
from .report import report
from .roles import roles

parser = argparse.ArgumentParser(prog="python3 -m journal.measurements.continent", description=__doc__)
steps = parser.add_subparsers(required=True)
made, host, changes, verdict, causes = (steps.add_parser(name) for name in ("prepare", "host", "changes", "report", "roles"))
for step, run in (made, prepare), (host, take_part), (changes, stream), (verdict, report), (causes, roles):
    step.description = run.__doc__
    step.set_defaults(run=run)
    step.add_argument("folder", type=Path, help="what `prepare` makes, or a copy that keeps its hard links")
made.add_argument("regions", nargs=3, metavar="HOST,...", help="the hosts of the west, the east and overseas")
for option, default in ("--nodes", 1000), ("--seconds", 600), ("--seed", 1):
    made.add_argument(option, type=int, default=default)
for step in host, changes, verdict, causes:
    step.add_argument("results", type=Path)
for step in host, changes, causes:
    step.add_argument("start", type=float, help="time 0, as a Unix time")
host.add_argument("name")
changes.add_argument("--per-s", type=float, default=100)
arguments = vars(parser.parse_args())
arguments.pop("run")(**arguments)
