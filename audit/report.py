"""Runs every check on a record, and prints the verdict."""

import gc
import json
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from audit import leaks, mutations, outages, record, safety, service
from audit.beacon import Beat
from audit.excuses import Excuse
from audit.plan import COPY
from audit.record import Fault, Record
from audit.safety import Finding

EXAMPLES_SHOWN = 2
NODES_SHOWN = 10


def percentiles(waits: list[float]) -> str:
    waits = sorted(waits)
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} if waits else {}
    return ", ".join(
        f"{name} {waits[int(share * (len(waits) - 1))] * 1000:.1f} ms"
        for name, share in shares.items()
    )


def read(folder: Path) -> Record:
    seen = record.read(folder)
    beats = [Beat(*row) for row in record.lines(folder, "beats.jsonl")]
    seen.faults += outages.ended_by_logs(outages.faults(beats), folder)
    seen.faults += outages.takeovers(folder)
    seen.stalls += outages.stalls(beats)
    return seen


def some(nodes: Sequence[str]) -> str:
    more = f" and {len(nodes) - NODES_SHOWN} more" if len(nodes) > NODES_SHOWN else ""
    return " ".join(nodes[:NODES_SHOWN]) + more


def print_timeline(faults: list[Fault], timing: service.Service, zero: float) -> None:
    struck: dict[tuple[int, int, str], list[str]] = defaultdict(list)
    for f in faults:
        kind = f.command or (f.kind if f.disk == "kept" else f"{f.kind}, {f.disk} disk")
        kind += f", not hearing {some(f.unheard)}," if f.unheard else ""
        if f.end >= zero:
            struck[int(f.start - zero), int(f.end - zero), kind] += f.nodes
    rows = []
    for (start, end, kind), nodes in struck.items():
        seconds = range(int(zero) + start - 1, int(zero) + end + 3)
        worst = max(timing.worst.get(second, 0) for second in seconds) * 1000
        rows += [(start, f"{kind} until {end} s: {some(nodes)} (worst {worst:.0f} ms)")]
    missed = Counter((int(m.calls[0].due - zero), m.kind) for m in timing.misses)
    rows += [(at, f"    {count} {kind}") for (at, kind), count in missed.items()]
    for second, text in sorted(rows, key=lambda row: row[0]):
        print(f"{second:>5} s  {text}")


def print_findings(findings: list[Finding], seen: Record) -> None:
    for kind, count in Counter(finding.kind for finding in findings).items():
        print(f"{count:>9}  {kind}")
        for finding in [f for f in findings if f.kind == kind][:EXAMPLES_SHOWN]:
            for call in finding.calls[:3] + finding.calls[3:][-2:]:
                print("     ", tuple(seen.pairs[call.pair]), *call[1:])


def judge(folder: Path, files: dict[str, list[Path]], timed: bool) -> bool:
    """Prints the report, and returns whether the promises held."""
    gc.disable()  # The record is millions of objects, with no cycles.
    seen = read(folder)
    timing = service.check(seen)
    findings = safety.check(seen) + timing.findings
    findings += leaks.check(seen, files) if files else []
    used = Counter(finding.kind for finding in findings) + timing.outcomes
    findings = [f for f in findings if not isinstance(f.kind, Excuse)]
    for name, rows in ("findings", findings), ("misses", timing.misses):
        with (folder / f"{name}.jsonl").open("w") as file:
            file.writelines(json.dumps(row) + "\n" for row in rows)
    zero = min(call.due for call in seen.calls)
    print(f"\nTime 0 was {zero:.2f}")
    print_timeline(seen.faults, timing, zero)
    print(f"\n{len(seen.calls)} calls, {timing.outcomes.total()} rekeys")
    for outcome, count in timing.outcomes.most_common():
        if not isinstance(outcome, Excuse):
            print(f"{count:>9}  {outcome}")
    print("Rekeys that used each excuse:")
    for excuse in Excuse:
        print(f"{used[excuse]:>9}  {excuse}")
    by_copies = sum(c.status == 200 and c.machine.endswith(COPY) for c in seen.calls)
    switched = sum(call.superseded for call in seen.calls)
    print(f"{switched} tries were superseded, and second copies served {by_copies}")
    print("Wait of served rekeys that had no excuse:", percentiles(timing.waits))
    for reason, waits in timing.refusal_waits.items():
        print(f"Time to {len(waits)} refusals as {reason}:", percentiles(waits))
    print("Stalls:", percentiles([stall.end - stall.start for stall in seen.stalls]))
    print_findings(findings, seen)
    broken = sorted({finding.kind for finding in findings})
    if timed and timing.misses:
        broken.append("misses")
    planted = mutations.check(seen)
    blind = [f"the check for {kind}" for kind, caught in planted if not caught]
    print(f"Caught {len(planted) - len(blind)} of {len(planted)} planted defects")
    broken += blind
    print(f"BROKEN: {', '.join(broken)}" if broken else "No safety promise was broken")
    return not broken
