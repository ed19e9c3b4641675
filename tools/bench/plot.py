#!/usr/bin/env python3
"""Plots reports of `quorate bench --json`. Needs matplotlib."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

Interval = dict[str, Any]

ENGINE_LABELS = {
    "quorate": "Quorate",
    "postgres-async": "PostgreSQL, asynchronous commits",
    "postgres-sync": "PostgreSQL, synchronous commits",
}
PEAK_P99_MS = 50


@dataclass
class Report:
    label: str
    phases: list[Interval]  # The measured ones, by ascending offered rate.
    timeline: list[Interval]


def load_report(argument: str) -> Report:
    """Reads the file of an argument `PATH` or `LABEL=PATH`."""
    label, _, path = argument.rpartition("=")
    document = json.loads(Path(path).read_text())
    phases = [phase for phase in document["phases"] if phase["is_measured"]]
    phases.sort(key=lambda phase: float(phase["offered_per_s"]))
    return Report(label or ENGINE_LABELS[document["engine"]], phases, document["timeline"])


def get_colors(reports: list[Report]) -> list[str]:
    """Returns a color for each report. Repeated runs have one label, and so one color."""
    labels = list(dict.fromkeys(report.label for report in reports))
    return [f"C{labels.index(report.label)}" for report in reports]


def format_latency_axis(axes: Any, label: str) -> None:
    axes.set_yscale("log")
    lowest_ms, highest_ms = axes.get_ylim()
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5) if highest_ms > 10 * lowest_ms else range(1, 10)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.set_ylabel(label)


def format_rate_axis(axes: Any) -> None:
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.set_xlabel("offered commands a second")


def plot_phases(axes: Any, reports: list[Report], get_value: Callable[[Interval], float]) -> None:
    for report, color in zip(reports, get_colors(reports)):
        axes.plot([phase["offered_per_s"] for phase in report.phases],
                  [get_value(phase) for phase in report.phases], "o-", color=color, label=report.label)


def format_goodput_axis(axes: Any) -> None:
    axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.set_ylabel("goodput, commands a second")


def plot_p99(axes: Any, reports: list[Report]) -> None:
    plot_phases(axes, reports, lambda phase: float(phase["headline"]["p99_ms"]))
    axes.axhline(PEAK_P99_MS, color="gray", linestyle=":", label=f"{PEAK_P99_MS} ms")
    format_latency_axis(axes, "commit p99 in the master's site, ms")
    format_rate_axis(axes)


def draw_timeline(figure: Figure, reports: list[Report]) -> None:
    latency_axes, goodput_axes = figure.subplots(2, sharex=True, height_ratios=(3, 2))
    for report, color in zip(reports, get_colors(reports)):
        seconds = [second for second in report.timeline if second["headline"]["count"] > 0]
        times = [second["end_s"] for second in seconds]
        for name, style in (("p99", "-"), ("p50", "--")):
            latency_axes.plot(times, [second["headline"][f"{name}_ms"] for second in seconds], style,
                              color=color, label=f"{report.label}, {name}")
        goodput_axes.plot(times, [second["goodput_per_s"] for second in seconds], color=color)
    format_latency_axis(latency_axes, "commit in the master's site, ms")
    format_goodput_axis(goodput_axes)
    goodput_axes.set_xlabel("seconds")


def draw_peak(figure: Figure, reports: list[Report]) -> None:
    plot_p99(figure.subplots(), reports)


def draw_overload(figure: Figure, reports: list[Report]) -> None:
    goodput_axes, latency_axes = figure.subplots(2, sharex=True)
    plot_phases(goodput_axes, reports, lambda phase: float(phase["goodput_per_s"]))
    format_goodput_axis(goodput_axes)
    plot_p99(latency_axes, reports)


PLOTS = {"timeline": draw_timeline, "peak": draw_peak, "overload": draw_overload}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=PLOTS, help="latency over time; p99 against rate; or goodput and p99")
    parser.add_argument("output", type=Path, help="an .svg or .png file")
    parser.add_argument("reports", nargs="+", metavar="[LABEL=]REPORT")
    arguments = parser.parse_args()
    try:
        reports = [load_report(argument) for argument in arguments.reports]
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot read a report: {error!r}")

    figure = Figure(figsize=(8, 5.5), layout="constrained")
    PLOTS[arguments.plot](figure, reports)
    for axes in figure.axes:
        axes.grid(alpha=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    lines, labels = figure.axes[0].get_legend_handles_labels()
    lines_by_label = dict(zip(labels, lines))
    figure.legend(lines_by_label.values(), lines_by_label.keys(), loc="outside upper center", ncols=3,
                  frameon=False)
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
