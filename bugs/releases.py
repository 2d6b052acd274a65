"""Earlier releases, built from the repository's history."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from bugs.case import ROOT

FOLDER = ROOT / "target/releases"


def release(commit: str) -> Path:
    return FOLDER / commit / "keybraid"


def build(commit: str) -> None:
    if release(commit).exists():
        return
    # Outside the repository, or Cargo would find its workspace.
    with tempfile.TemporaryDirectory() as source:
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, check=True, stdout=subprocess.PIPE)
        subprocess.run(["tar", "-xC", source], input=archive.stdout, check=True)
        options = ["--quiet", "--locked", "--package", "keybraid", "--bins", "--target-dir", "target"]
        subprocess.run(["cargo", "build", *options, "--config", "profile.dev.debug=false"], cwd=source, check=True)
        release(commit).parent.mkdir(parents=True, exist_ok=True)
        for program in Path(source, "target/debug").glob("keybraid*"):
            if not program.suffix:
                shutil.copy(program, release(commit).parent)
