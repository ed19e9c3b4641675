"""Counts outcomes, and keeps the shortest example of each cause."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Iterable

from differential.oracle import Outcome

FAILURES = (Outcome.SILENT_DIFFERENCE, Outcome.INTERNAL_ERROR, Outcome.REGRESSION, Outcome.FALSE_ERROR)


@dataclass(frozen=True)
class Group:
    outcome: Outcome
    cause: str
    shape: str = ""


@dataclass
class Report:
    outcome_counts: Counter[Outcome] = field(default_factory=Counter)
    statement_count: int = 0
    group_counts: Counter[Group] = field(default_factory=Counter)
    examples: dict[Group, str] = field(default_factory=dict)

    def add_example(self, group: Group, example: str, count: int = 1) -> None:
        self.group_counts[group] += count
        self.examples[group] = min(self.examples.get(group, example), example, key=len)

    def merge(self, other: "Report") -> None:
        self.outcome_counts += other.outcome_counts
        self.statement_count += other.statement_count
        for group, count in other.group_counts.items():
            self.add_example(group, other.examples[group], count)

    def count_failures(self) -> int:
        return sum(self.outcome_counts[outcome] for outcome in FAILURES)

    def format_groups(self, outcomes: Iterable[Outcome] = FAILURES, max_group_count: int = 30) -> str:
        lines = []
        for outcome in outcomes:
            groups = [item for item in self.group_counts.most_common() if item[0].outcome == outcome]
            if groups:
                lines.append(f"== {outcome.value}: {len(groups)} groups")
            lines += [f"{count}x [{group.cause}] {self.examples[group]}"
                      for group, count in groups[:max_group_count]]
        return "\n".join(lines)

    def format_counts(self) -> str:
        total = self.outcome_counts.total()
        lines = [f"{count:9} {count / total:7.2%}  {outcome.value}"
                 for outcome in Outcome if (count := self.outcome_counts[outcome])]
        return "\n".join((*lines, f"{total:9} {1:7.2%}  cases, with {self.statement_count} statements"))
