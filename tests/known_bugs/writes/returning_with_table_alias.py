"""RETURNING replaces the target's alias with its table name, which a subquery or FROM item may also have.

The expected values are PostgreSQL 18's.
"""

from common import Case, Trigger, run_cases, run_main

ACCOUNTS = ["CREATE TABLE @accounts (id INT PRIMARY KEY, owner INT, balance INT)",
            "INSERT INTO @accounts VALUES (1, 1, 10), (2, 1, 20), (3, 2, 500)"]


def make_case(name, write, expected):
    """The control gives the alias to the subquery's table instead of the target."""
    statement = write + " RETURNING (SELECT sum(balance) FROM @accounts {} WHERE owner = {}.owner)"
    trigger = Trigger(statement.format("AS a", "", "a"), statement.format("", "AS a", "@accounts"))
    return Case(name, [*ACCOUNTS, trigger], expected)


CASES = [
    make_case("update", "UPDATE @accounts {} SET balance = 0 WHERE id = 1", "30"),
    make_case("delete", "DELETE FROM @accounts {} WHERE id = 1", "30"),
    make_case("insert", "INSERT INTO @accounts {} VALUES (4, 1, 5)", "30"),
    Case("old_value_from_self_join", [
        *ACCOUNTS,
        Trigger("UPDATE @accounts a SET balance = 0 FROM @accounts WHERE @accounts.id = a.id AND a.id = 1 "
                "RETURNING @accounts.balance",
                "UPDATE @accounts a SET balance = 0 WHERE a.id = 1 "
                "RETURNING (SELECT balance FROM @accounts other WHERE other.id = a.id)")], "10"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
