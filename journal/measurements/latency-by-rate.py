"""Draws docs/latency-by-rate.svg from the CSV file beside this script, which has one row for each step of each run.

Usage: python3 journal/measurements/latency-by-rate.py
"""

import csv
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Row = dict[str, str]

WIDTH, HEIGHT = 900, 480
LEFT_X, RIGHT_X, TOP_Y, BOTTOM_Y = 70, 790, 70, 420
MAX_RATE, RATE_TICK = 240_000, 40_000
LATENCY_TICKS_MS = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000]
SLO_P99_MS = 50
COLOR_BY_RELEASE = {"2.0.0": "#0b5cad", "1.1.0": "#b35900"}
TITLE = "Payment latency against offered rate: three servers on 12 cores"


def compute_x(rate: float) -> int:
    return round(LEFT_X + rate / MAX_RATE * (RIGHT_X - LEFT_X))


def compute_y(latency_ms: float) -> int:
    return round(BOTTOM_Y - math.log(latency_ms, LATENCY_TICKS_MS[-1]) * (BOTTOM_Y - TOP_Y))


def draw_axes() -> Iterator[str]:
    for latency_ms in LATENCY_TICKS_MS:
        y = compute_y(latency_ms)
        yield f'<path d="M{LEFT_X} {y}H{RIGHT_X}" stroke="{"#b3261e" if latency_ms == SLO_P99_MS else "#d0d7de"}"/>'
        yield f'<text x="{LEFT_X - 8}" y="{y + 4}" text-anchor="end">{latency_ms:,}</text>'
    yield f'<text x="{RIGHT_X + 8}" y="{compute_y(SLO_P99_MS) + 4}" fill="#b3261e">SLO for p99</text>'
    for rate in range(0, MAX_RATE + 1, RATE_TICK):
        yield f'<text x="{compute_x(rate)}" y="{BOTTOM_Y + 20}" text-anchor="middle">{rate:,}</text>'
    yield f'<text x="{compute_x(MAX_RATE / 2)}" y="{HEIGHT - 14}" text-anchor="middle">Offered payments/s</text>'
    yield f'<text transform="translate(20 {compute_y(30)}) rotate(-90)" text-anchor="middle">ms (log scale)</text>'


def draw_series(rows: list[Row], release: str, percentile: str) -> Iterator[str]:
    """Draws each run as a dot, and a line through the medians."""
    color = COLOR_BY_RELEASE[release]
    latencies_by_x: dict[int, list[float]] = defaultdict(list)
    for row in rows:
        if row["release"] == release:
            x, latency_ms = compute_x(float(row["offered_per_s"])), float(row[f"{percentile}_ms"])
            latencies_by_x[x].append(latency_ms)
            yield f'<circle cx="{x}" cy="{compute_y(latency_ms)}" r="2.5" fill="{color}" opacity="0.5"/>'
    points = [(x, compute_y(statistics.median(latencies))) for x, latencies in sorted(latencies_by_x.items())]
    path = "L".join(f"{x} {y}" for x, y in points)
    dashes = "6 4" if percentile == "p50" else "none"
    yield f'<path d="M{path}" fill="none" stroke="{color}" stroke-width="2" stroke-dasharray="{dashes}"/>'
    yield f'<text x="{points[-1][0] + 8}" y="{points[-1][1] + 4}" fill="{color}">{release} {percentile}</text>'


def main() -> None:
    script_path = Path(__file__).resolve()
    rows = list(csv.DictReader(script_path.with_suffix(".csv").read_text().splitlines()))
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" height="{HEIGHT}"',
        f'role="img" font-family="sans-serif" font-size="13" fill="#1f2328"><title>{TITLE}</title>',
        '<rect width="100%" height="100%" rx="8" fill="#ffffff"/>',
        f'<text x="{LEFT_X}" y="28" font-size="17" font-weight="bold">{TITLE}</text>',
        f'<text x="{LEFT_X}" y="49">Short steps, not sustained rates. Dots are runs; lines are medians.</text>',
        *draw_axes(),
    ]
    for release in COLOR_BY_RELEASE:
        for percentile in ("p50", "p99"):
            elements += draw_series(rows, release, percentile)
    (script_path.parents[2] / "docs" / "latency-by-rate.svg").write_text("\n".join([*elements, "</svg>\n"]))


if __name__ == "__main__":
    main()
