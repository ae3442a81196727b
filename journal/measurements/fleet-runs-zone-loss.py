"""Draws fleet-runs-zone-loss.svg from the CSV file beside this script, which holds run 34 of fleet-runs.md.

Usage: python3 journal/measurements/fleet-runs-zone-loss.py
"""

import csv
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

Row = dict[str, float]

WIDTH, HEIGHT = 900, 560
LEFT_X, RIGHT_X = 84, 800
FIRST_SECOND, END_SECOND = 20, 220
SLO_P99_MS = 50
# Start second, end second and label.
FAULTS = [
    (57.7, 75.4, "Top merchant's leader loses power"),
    (107.5, 167.5, "One zone is cut off: 16 of 48 servers"),
]
TEXT_COLOR, SERIES_COLOR, SLO_COLOR = "#1f2328", "#0b5cad", "#b3261e"


@dataclass(frozen=True)
class Panel:
    """The plot of one CSV column. Its axis spans the ticks, and is linear in transform(value)."""

    column: str
    label: str
    top_y: int
    bottom_y: int
    ticks: list[int]
    transform: Callable[[float], float]

    def compute_y(self, value: float) -> float:
        low, high = self.transform(self.ticks[0]), self.transform(self.ticks[-1])
        return self.bottom_y - (self.transform(value) - low) / (high - low) * (self.bottom_y - self.top_y)


THROUGHPUT = Panel("committed", "Committed payments/s", 90, 260, [0, 6000, 12000, 18000, 24000], float)
LATENCY = Panel("p99_ms", "p99 latency, ms (log scale)", 294, 504, [20, 50, 100, 200, 500, 1000, 2000], math.log)


def compute_x(second: float) -> float:
    return LEFT_X + (second - FIRST_SECOND) / (END_SECOND - FIRST_SECOND) * (RIGHT_X - LEFT_X)


def draw_text(x: float, y: float, text: str, anchor: str = "middle", attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {attributes}>{text}</text>'


def draw_panel(panel: Panel, rows: list[Row]) -> Iterator[str]:
    for start_second, end_second, _ in FAULTS:
        start_x, end_x = compute_x(start_second), compute_x(end_second)
        yield f'<path d="M{start_x:.1f} {panel.top_y}H{end_x:.1f}V{panel.bottom_y}H{start_x:.1f}Z" fill="#fdebc8"/>'
    for tick in panel.ticks:
        yield f'<path d="M{LEFT_X} {panel.compute_y(tick):.1f}H{RIGHT_X}" stroke="#d0d7de"/>'
        yield draw_text(LEFT_X - 8, panel.compute_y(tick) + 4, f"{tick:,}", "end")
    yield draw_text(-(panel.top_y + panel.bottom_y) / 2, 20, panel.label, attributes='transform="rotate(-90)"')
    points = " ".join(f"{compute_x(row['second'] + 0.5):.1f},{panel.compute_y(row[panel.column]):.1f}" for row in rows)
    yield f'<polyline points="{points}" fill="none" stroke="{SERIES_COLOR}" stroke-width="1.6" stroke-linejoin="round"/>'


def draw_time_axis() -> Iterator[str]:
    for second in range(FIRST_SECOND, END_SECOND + 1, 20):
        yield f'<path d="M{compute_x(second):.1f} {LATENCY.bottom_y}v5" stroke="{TEXT_COLOR}"/>'
        yield draw_text(compute_x(second), LATENCY.bottom_y + 20, str(second))
    yield draw_text((LEFT_X + RIGHT_X) / 2, HEIGHT - 14, "Seconds from the start of the load")


def draw_chart(rows: list[Row]) -> Iterator[str]:
    title = "48 servers through a power loss and a zone loss"
    committed_count, failed_count = (sum(row[column] for row in rows) for column in ("committed", "failed"))
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
        f' role="img" font-family="sans-serif" font-size="13" fill="{TEXT_COLOR}">'
    )
    yield f"<title>{title}</title>"
    # An opaque background keeps the contrast on a dark page.
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" rx="8" fill="#ffffff"/>'
    yield draw_text(LEFT_X, 28, title, "start", 'font-size="17" font-weight="bold"')
    yield draw_text(
        LEFT_X, 49, f"18,000 payments/s offered; {committed_count:,.0f} committed, {failed_count:,.0f} failed", "start"
    )
    for start_second, end_second, label in FAULTS:
        yield draw_text(compute_x((start_second + end_second) / 2), THROUGHPUT.top_y - 8, label)
    yield from draw_panel(THROUGHPUT, rows)
    yield from draw_panel(LATENCY, rows)
    slo_y = LATENCY.compute_y(SLO_P99_MS)
    yield f'<path d="M{LEFT_X} {slo_y:.1f}H{RIGHT_X}" stroke="{SLO_COLOR}" stroke-width="1.4" stroke-dasharray="6 4"/>'
    yield draw_text(RIGHT_X + 8, slo_y + 4, f"SLO: {SLO_P99_MS} ms", "start", f'fill="{SLO_COLOR}"')
    yield from draw_time_axis()
    yield "</svg>"


def main() -> None:
    script_path = Path(__file__).resolve()
    with script_path.with_suffix(".csv").open(newline="") as csv_file:
        rows = [{column: float(text) for column, text in row.items()} for row in csv.DictReader(csv_file)]
    script_path.with_suffix(".svg").write_text("\n".join(draw_chart(rows)) + "\n")


if __name__ == "__main__":
    main()
