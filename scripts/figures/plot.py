"""Line charts as SVG, with a logarithmic vertical axis."""

import subprocess
import sys
from dataclasses import dataclass
from importlib import import_module, invalidate_caches
from pathlib import Path
from types import ModuleType

Point = tuple[float, float]

MATPLOTLIB = "matplotlib==3.11.2"
LIBRARIES = Path(__file__).resolve().parents[2] / "target/figure-libraries" / MATPLOTLIB


def pyplot() -> ModuleType:
    """Installs matplotlib when a chart is first drawn, so that measuring does not need it."""
    if not (LIBRARIES / "matplotlib").exists():
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--target", str(LIBRARIES)]
        subprocess.run([*pip, MATPLOTLIB], check=True)
        invalidate_caches()
    sys.path.insert(0, str(LIBRARIES))
    return import_module("matplotlib.pyplot")


@dataclass(frozen=True)
class Chart:
    title: str
    x_label: str
    lines: dict[str, list[Point]]
    goal: float | None = None

    def save(self, path: Path) -> None:
        figure, axes = pyplot().subplots(figsize=(8, 3.6), layout="constrained")
        for name, line in self.lines.items():
            axes.plot([x for x, _ in line], [y for _, y in line], marker=".", label=name)
        if self.goal:
            axes.axhline(self.goal, color="grey", linestyle="--")
        axes.set(title=self.title, xlabel=self.x_label, yscale="log")
        figure.legend(loc="outside right upper")
        figure.savefig(path)
