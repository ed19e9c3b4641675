"""The history: commands, their attempts, status samples and the final state of each node.

The database is a set of lists. Every appended element is unique, so the final lists tell which
commands took effect, how often and in which order. No step is idempotent.
"""

import json
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple, Optional

SUCCESS = "00000"
NO_REPLY = "08006"  # The connection broke, or the client timed out and closed it.
REFUSED = "P0001"
CONFLICT = "40001"
REQUEST_ID_USED = "22023"
UNKNOWN_SQLSTATES = {NO_REPLY, "40003", "57P01"}
TRANSIENT_SQLSTATES = {"53000", "57P03", "57014"}

# The job of an element that is a multiple of this number fails.
FAILING_JOB_DIVISOR = 7


class Action(StrEnum):
    """A stored procedure of schema.sql. All but READ append an element."""
    READ = "read_list"
    APPEND = "append"
    APPEND_IF_EVEN = "append_if_even"
    APPEND_WITH_JOB = "append_with_job"
    APPEND_WITH_UNIQUE_JOB = "append_with_unique_job"


class Step(NamedTuple):
    action: Action
    key: int
    element: int = 0


class Observation(NamedTuple):
    """The state of a list after a step. `total` comes from a counter in another table."""
    key: int
    length: int
    total: int


@dataclass
class Attempt:
    """One transmission of a command. Times are seconds on the recorder's monotonic clock."""
    node: str
    connection_id: int
    sent_at: float
    ended_at: float = 0
    sqlstate: str = NO_REPLY
    message: str = ""
    observations: list[Observation] = field(default_factory=list)

    def is_final(self) -> bool:
        """Returns whether the reply gives the command's result."""
        return self.sqlstate in (SUCCESS, REFUSED)

    def may_have_executed(self) -> bool:
        return self.is_final() or self.sqlstate in UNKNOWN_SQLSTATES


@dataclass
class Command:
    """One transaction. Its steps have distinct keys. Only a command with a request ID is sent twice."""
    id: int
    client_id: int
    steps: list[Step]
    has_request_id: bool = False
    is_interactive: bool = False
    is_low_priority: bool = False
    is_session_read: bool = False
    rival_id: int = 0  # Another command with the same request ID, if not 0.
    attempts: list[Attempt] = field(default_factory=list)

    def get_appends(self) -> list[Step]:
        return [step for step in self.steps if step.action != Action.READ]

    def is_acknowledged_by(self, attempt: Attempt) -> bool:
        return attempt.sqlstate == SUCCESS or (attempt.sqlstate == REQUEST_ID_USED and not self.rival_id)

    def find_first_result(self) -> Optional[Attempt]:
        results = [attempt for attempt in self.attempts if attempt.is_final()]
        return min(results, key=lambda attempt: attempt.ended_at) if results else None


@dataclass
class LockSection:
    """One client's use of the counter `key`, under its lock."""
    node: str
    key: int
    is_shared: bool
    acquired_at: float = 0  # When the grant arrived.
    released_at: float = 0  # When the release was sent, or 0 unless it succeeded.
    value: int = 0  # As the holder read it.
    increments: bool = False
    sqlstate: str = SUCCESS  # Of its last statement.
    message: str = ""


class StatusSample(NamedTuple):
    node: str
    role: str
    term: int
    master: Optional[str]


@dataclass
class Replica:
    """One node's data after all clients and jobs have finished. The first three fields are indexed by key."""
    lists: list[list[int]]
    totals: list[int]
    summary_lengths: list[int]
    job_elements: list[int]
    failed_job_elements: list[int]
    random_bytes_checksum: int = 0


@dataclass
class History:
    commands: list[Command] = field(default_factory=list)
    statuses: list[StatusSample] = field(default_factory=list)
    replicas: dict[str, Replica] = field(default_factory=dict)
    lock_sections: list[LockSection] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))


def load_history(path: Path) -> History:
    document = json.loads(path.read_text())
    for command in document["commands"]:
        command["steps"] = [Step(Action(action), key, element) for action, key, element in command["steps"]]
        for attempt in command["attempts"]:
            attempt["observations"] = [Observation(*values) for values in attempt["observations"]]
        command["attempts"] = [Attempt(**attempt) for attempt in command["attempts"]]
    return History([Command(**command) for command in document["commands"]],
                   [StatusSample(*values) for values in document["statuses"]],
                   {name: Replica(**replica) for name, replica in document["replicas"].items()},
                   [LockSection(**section) for section in document["lock_sections"]])
