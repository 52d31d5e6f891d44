"""Makes the builds of the app in `tenant/` as a tenant would, in a crate from `roost new`."""

import shutil
import subprocess
from pathlib import Path

from local_cluster import ROOST

FEATURES = {
    "first": "",
    "second": "scans",
    "bad": "scans,panics",
    "misreading": "scans,wide_seats",
    "migrating": "scans,migrates",
}
MORE_MANIFEST = """
[features]
scans = []
panics = []
wide_seats = []
migrates = []
"""
QUICK_RELEASE = ["--release", "--config", "profile.release.opt-level=1"]


def build_all(checkout: Path) -> dict[str, str]:
    """The path of each build, made against that checkout of Roost and kept in its `target/`."""
    folder = checkout / "target/audit-tenant"
    crate = folder / "venue"
    shutil.rmtree(crate, ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run([ROOST, "new", crate, "--checkout", checkout], check=True, capture_output=True)
    shutil.copytree(Path(__file__).with_name("tenant"), crate / "src", dirs_exist_ok=True)
    with (crate / "Cargo.toml").open("a") as manifest:
        manifest.write(MORE_MANIFEST)
    for name, features in FEATURES.items():
        options = ["--quiet", *QUICK_RELEASE, "--features", features, "--target-dir", str(folder)]
        subprocess.run(["cargo", "build", *options], cwd=crate, check=True)
        shutil.copy(folder / "release/venue", folder / name)
    return {name: str(folder / name) for name in FEATURES}
