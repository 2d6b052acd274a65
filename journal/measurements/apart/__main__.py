"""Each host is started once for a run, with the time of the run's start, and follows the scenario. `keybraid` is on the path."""

import argparse
from pathlib import Path

from .host import take_part
from .prepare import prepare
from .report import report

parser = argparse.ArgumentParser(prog="python3 -m journal.measurements.apart", description=__doc__)
steps = parser.add_subparsers(required=True)
made, host, verdict = (steps.add_parser(name) for name in ("prepare", "host", "report"))
for step, run in (made, prepare), (host, take_part), (verdict, report):
    step.description = run.__doc__
    step.set_defaults(run=run)
made.add_argument("folder", type=Path)
for group in "firsts", "seconds", "relays", "links", "loads":
    made.add_argument(group, type=lambda text: text.split(","), help="hosts, with commas between")
made.add_argument("--source", type=Path, default=Path("tidewater/steady.toml"))
made.add_argument("--load", type=float, default=1, help="multiplies the rekeys and the links' rates")
made.add_argument("--crowd", type=int, default=1, help="shares each pair's rekeys among this many")
made.add_argument("--hot", type=float, default=1, help="a tenth of the flows rekey this many times as often as the rest")
made.add_argument("--duration-s", type=int, default=60)
made.add_argument("--seed", type=int, default=1)
for step in host, verdict:
    step.add_argument("scenario", type=Path, help="one of those that `prepare` made")
    step.add_argument("results", type=Path)
host.add_argument("scratch", type=Path, help="a new folder on the disk that is to be timed")
host.add_argument("start", type=float, help="time 0, as a Unix time")
host.add_argument("name")
host.add_argument("--head-start-s", type=float, default=30)
host.add_argument("--spare", action="store_true", help="leave the faults to somebody else, who cuts the power")
host.add_argument("--again", action="store_true", help="carry on from the scratch folder, after a power cut")
arguments = vars(parser.parse_args())
arguments.pop("run")(**arguments)
