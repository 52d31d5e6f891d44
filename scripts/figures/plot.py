"""Line charts as SVG, with a logarithmic vertical axis."""

import math
from dataclasses import dataclass
from html import escape

Point = tuple[float, float]

WIDTH, HEIGHT = 760, 340
LEFT, RIGHT, TOP, BOTTOM = 56, 520, 44, 292
COLOURS = ("#0969da", "#cf222e", "#1a7f37", "#9a6700", "#8250df")


@dataclass(frozen=True)
class Chart:
    title: str
    x_label: str
    lines: dict[str, list[Point]]
    goal: float | None = None

    def svg(self) -> str:
        points = [point for line in self.lines.values() for point in line]
        widest = max(x for x, _ in points)
        low = math.floor(math.log10(min(y for _, y in points)))
        high = math.floor(math.log10(max(self.goal or 0, *(y for _, y in points)))) + 1

        def across(x: float) -> float:
            return round(LEFT + x / widest * (RIGHT - LEFT), 1)

        def up(y: float) -> float:
            return round(BOTTOM - (math.log10(y) - low) / (high - low) * (BOTTOM - TOP), 1)

        parts = [text(LEFT, 24, self.title, 'font-weight="bold"')]
        for y in (step * 10.0**power for power in range(low, high + 1) for step in (1, 3)):
            if y <= 10.0**high:
                style = (
                    'stroke="#57606a" stroke-dasharray="5"'
                    if y == self.goal
                    else 'stroke="#e1e4e8"'
                )
                parts.append(f'<path d="M{LEFT} {up(y)}H{RIGHT}" {style}/>')
                parts.append(text(LEFT - 6, up(y) + 4, f"{y:g}", 'text-anchor="end"'))
        step = round_step(widest / 6)
        for x in range(0, int(widest) + 1, step):
            parts.append(text(across(x), BOTTOM + 18, f"{x:,}", 'text-anchor="middle"'))
        parts.append(text((LEFT + RIGHT) / 2, BOTTOM + 38, self.x_label, 'text-anchor="middle"'))
        for row, ((name, line), colour) in enumerate(zip(self.lines.items(), COLOURS)):
            corners = " ".join(f"{across(x)},{up(y)}" for x, y in line)
            parts.append(
                f'<polyline points="{corners}" fill="none" stroke="{colour}" stroke-width="2"/>'
            )
            parts.append(text(RIGHT + 16, TOP + 10 + 20 * row, name, f'fill="{colour}"'))
        return (
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
            'font-family="sans-serif" font-size="13">\n<rect width="100%" height="100%" fill="#fff"/>\n'
            + "\n".join(parts)
            + "\n</svg>\n"
        )


def text(x: float, y: float, words: str, attributes: str) -> str:
    return f'<text x="{x}" y="{y}" {attributes}>{escape(words)}</text>'


def round_step(least: float) -> int:
    """The smallest of 1, 2, 5, 10, 20... that is at least `least`."""
    steps = (int(digit + "0" * zeros) for zeros in range(9) for digit in "125")
    return next(step for step in steps if step >= least)
