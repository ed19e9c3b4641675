"""Checks that ask PostgreSQL whether a difference in a regression statement is one that it leaves open.

Each holds only if PostgreSQL confirms Quorate's rows.
"""

import math
import re
from collections import Counter
from typing import Callable, NamedTuple

Rows = list[tuple[bytes | None, ...]]
SHUFFLE_COUNT = 300
SOURCE = re.compile(r"\bfrom\s+(?:(\w+)\b(?!\s*\()|(\(select .*\))\s+(\w+)(?=\s+window\b))",
                    re.IGNORECASE | re.DOTALL)
ROW_NUMBER = re.compile(r"row_number\(\) over \([\w ,]*order by \w+( desc)?(?=\))", re.IGNORECASE)
VIEW_DEFINITION = re.compile(r"select pg_get_viewdef\('(\w+)'", re.IGNORECASE)
# What docs/sql.md lists as accepted, although PostgreSQL refuses it.
EXTENSION_ERRORS = re.compile(
    r"ON CONFLICT DO UPDATE requires|count\(\*\) must be used|(OFFSET|LIMIT) in a recursive query"
    r"|has type (\w[\w ]*)\([\d,]+\) in non-recursive term but type \2 overall")


class Difference(NamedTuple):
    statement: str
    expected: Rows | str  # A text is an error.
    actual: Rows
    run_on_postgres: Callable[[str], Rows | str]  # In a transaction that is rolled back.


def depends_on_ties(difference: Difference) -> bool:
    """Each of Quorate's rows is one that PostgreSQL gives for some order of the window's input."""
    statement, expected, actual, run_on_postgres = difference
    if isinstance(expected, str) or len(actual) != len(expected) or not re.search(r"(?i)\bover\b", statement):
        return False
    shuffled = SOURCE.sub(lambda match: f"FROM (SELECT * FROM {match[1] or match[2]} s ORDER BY random()) "
                                        f"{match[1] or match[3]}", statement, count=1)
    # PostgreSQL sorts for one window after the other, which happens to correlate the ties of two orders.
    shuffled = ROW_NUMBER.sub(lambda match: f"{match[0]}, random() + {match.start()}", shuffled)
    possible_rows: set[tuple[bytes | None, ...]] = set()
    for index in range(SHUFFLE_COUNT):
        rows = run_on_postgres(f"SELECT setseed({index / SHUFFLE_COUNT}); {shuffled}")
        possible_rows.update([] if isinstance(rows, str) else rows)
        if possible_rows.issuperset(actual):
            return True
    return False


def defines_same_view(difference: Difference) -> bool:
    """PostgreSQL prints a view of Quorate's text exactly as it prints the original."""
    match = VIEW_DEFINITION.match(difference.statement)
    if match is None:
        return False
    query = (difference.actual[0][0] or b"").decode()
    return difference.expected == difference.run_on_postgres(
        f"CREATE OR REPLACE VIEW {match[1]} AS {query} {difference.statement}")


def differs_in_last_digit(difference: Difference) -> bool:
    """PostgreSQL takes the cube root from the C library, so its last digit depends on the platform."""
    statement, expected, actual, _ = difference
    if isinstance(expected, str) or len(actual) != len(expected) or not re.search(r"\|\|/|cbrt\(", statement):
        return False
    return all(math.isclose(float(left or 0), float(right or 0), rel_tol=1e-15)
               for rows in zip(expected, actual) for left, right in zip(*rows))


def agrees_after_replacing(old: str, new: str) -> Callable[[Difference], bool]:
    def check_replacement(difference: Difference) -> bool:
        if old not in difference.statement:
            return False
        rows = difference.run_on_postgres(difference.statement.replace(old, new))
        return not isinstance(rows, str) and Counter(rows) == Counter(difference.actual)

    return check_replacement


def is_documented_extension(difference: Difference) -> bool:
    return isinstance(difference.expected, str) and EXTENSION_ERRORS.search(difference.expected) is not None


CHECKS: dict[str, Callable[[Difference], bool]] = {
    "the order of ties in a window": depends_on_ties,
    "another text of the same view": defines_same_view,
    "the last digit of a cube root": differs_in_last_digit,
    "a constant that only the planner evaluates": agrees_after_replacing("1/0", "1/(SELECT 0)"),
    "a table without a TOAST table": agrees_after_replacing("reltoastrelid", "0"),
    "a documented extension": is_documented_extension,
}


def explain_difference(difference: Difference) -> str | None:
    """Returns the name of the first check that holds."""
    return next((name for name, check in CHECKS.items() if check(difference)), None)
