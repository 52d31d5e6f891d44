"""Checks Roost's promises from outside, against what clients saw while faults were inflicted.

cargo build --release
python3 scripts/audit --seed 7          # ROOST=... names another binary
python3 scripts/audit restore deploys   # only these parts

It exits 0 only if every promise held, and every check noticed its doctored records.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import options

HERE = Path(__file__).resolve().parent
WEBSOCKETS = "websockets==17.4"
LIBRARIES = HERE.parents[1] / "target/audit-libraries" / WEBSOCKETS


def install_libraries() -> None:
    if not (LIBRARIES / "websockets").exists():
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--target", str(LIBRARIES)]
        subprocess.run([*pip, WEBSOCKETS], check=True)


def run_part(name: str, seed: int) -> bool:
    """Each part has a process of its own, since one recorder's threads would slow another's."""
    command = [sys.executable, "-u", str(HERE / "part.py"), *sys.argv[1:], "--seed", str(seed)]
    env = os.environ | {"AUDIT_PART": name, "PYTHONPATH": f"{HERE.parent}:{LIBRARIES}"}
    with subprocess.Popen(
        command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as part:
        for line in part.stdout or []:
            print(f"{name:8}| {line}", end="", flush=True)
    return part.returncode == 0


def main() -> None:
    chosen = options.parse(__doc__)
    install_libraries()
    with ThreadPoolExecutor(chosen.jobs) as pool:
        verdicts = list(pool.map(lambda name: run_part(name, chosen.seed), chosen.parts))
    if failed := [name for name, held in zip(chosen.parts, verdicts) if not held]:
        sys.exit(f"FAILED with seed {chosen.seed}: {', '.join(failed)}")
    print("Every promise held.")


if __name__ == "__main__":
    main()
