"""Checks of the locks. A client that has lost its lock gets an error, so only confirmed sections count."""

from typing import Iterator

from history.analysis import Analysis
from history.model import CONFLICT, SUCCESS, TRANSIENT_SQLSTATES, UNKNOWN_SQLSTATES, LockSection


def _list_confirmed_sections(analysis: Analysis) -> list[LockSection]:
    sections = [section for section in analysis.history.lock_sections if section.released_at]
    return sorted(sections, key=lambda section: section.acquired_at)


def check_lock_exclusion(analysis: Analysis) -> Iterator[str]:
    """No two clients hold conflicting locks at once."""
    last_sections: dict[tuple[int, bool], LockSection] = {}  # By key and mode: the one that ended last.
    for section in _list_confirmed_sections(analysis):
        for is_shared in {False, not section.is_shared}:
            earlier = last_sections.get((section.key, is_shared))
            if earlier and earlier.released_at > section.acquired_at:
                yield f"{section} overlaps {earlier}"
        slot = (section.key, section.is_shared)
        if section.released_at >= last_sections.get(slot, section).released_at:
            last_sections[slot] = section


def check_lock_handover(analysis: Analysis) -> Iterator[str]:
    """A holder reads what all earlier holders have read and written."""
    last_sections: dict[int, LockSection] = {}
    for section in _list_confirmed_sections(analysis):
        earlier = last_sections.get(section.key)
        if earlier and section.value < earlier.value + earlier.increments:
            yield f"{section} misses the value of {earlier}"
        last_sections[section.key] = section


def check_lock_errors(analysis: Analysis) -> Iterator[str]:
    """A holder gets 40001 only if its lock is lost, or its snapshot too old."""
    for section in analysis.history.lock_sections:
        is_explained = "locks were lost" in section.message or "snapshot too old" in section.message
        if (section.sqlstate not in {SUCCESS, *TRANSIENT_SQLSTATES, *UNKNOWN_SQLSTATES}
                and not (section.sqlstate == CONFLICT and is_explained)):
            yield f"{section} has an unexpected error"
