"""Runs the scripts that show known bugs, and fails unless each ends as it declares."""

import argparse
import signal
import sys
from pathlib import Path

from bugs import known_issues, runner
from bugs.case import ROOT, Case, all_cases


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m bugs", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run scripts")
    run.add_argument("--keybraid", type=Path, default=ROOT / "target/debug/keybraid", help="the program to test")
    run.add_argument("--control", action="store_true", help="leave each trigger out, so that all must hold")
    run.add_argument("--logs", type=Path, default=ROOT / "target/bugs", help="the folder for the scripts' output")
    run.add_argument("words", nargs="*", help="IDs, kinds, expectations, or names of files or functions")
    commands.add_parser("list", help="list the open bugs and their tests, in Rust too")
    known = commands.add_parser("known-issues", help="check the known issues and the journal's index against that list")
    known.add_argument("--write", action="store_true", help="bring those two pages up to date")
    return top


def select(words: list[str]) -> list[Case]:
    cases = all_cases()
    for word in words:
        if not any(case.is_named_by(word) for case in cases):
            sys.exit(f"No script is named by {word}.")
    return [case for case in cases if not words or any(map(case.is_named_by, words))]


def check_lists(write: bool) -> int:
    pages, marked = known_issues.journal_pages(), known_issues.marks(all_cases())
    problems = known_issues.differences(pages, marked)
    for file, text in known_issues.lists(pages).items():
        if write:
            file.write_text(text)
        elif file.read_text() != text:
            problems.append(f"{file.relative_to(ROOT)} is out of date: run `python3 -m bugs known-issues --write`")
    print("\n".join(problems) or "The known issues are exactly the open bugs.")
    return bool(problems)


def main() -> int:
    args = parser().parse_args()
    if args.command == "list":
        for id, file in sorted(known_issues.marks(all_cases())):
            print(id, file.relative_to(ROOT))
        return 0
    if args.command == "known-issues":
        return check_lists(args.write)
    cases = select(args.words)
    if not args.keybraid.is_file():
        sys.exit(f"{args.keybraid} is missing: run `cargo build --workspace --bins`.")
    # Exit by an exception, so that the runner ends its scripts.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cases = [case for case in cases if case.has_control or not args.control]
    failed = runner.run(cases, args.keybraid.resolve(), args.logs.resolve(), args.control)
    print(f"{len(cases) - len(failed)} of {len(cases)} ended as expected. Their output is in {args.logs}.")
    for case in failed:
        print("FAIL", case.name)
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
