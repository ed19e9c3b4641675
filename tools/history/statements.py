"""The SQL text of the schema and of commands."""

from pathlib import Path

from history.model import FAILING_JOB_DIVISOR, Action, Command, Step

KEY_COUNT = 48
LOCK_KEY_COUNT = 3

_APPEND = """
  INSERT INTO history_elements
    SELECT key, length + 1, :element, randomblob(200) FROM history_lists WHERE key = :key;
  UPDATE history_counters SET total = total + :element WHERE key = :key;
  SELECT key, length, total FROM history_lists WHERE key = :key;
"""


def format_schema() -> str:
    template = Path(__file__).with_name("schema.sql").read_text()
    return template.format(key_count=KEY_COUNT, lock_key_count=LOCK_KEY_COUNT,
                           failing_job_divisor=FAILING_JOB_DIVISOR, append=_APPEND)


def _format_step(step: Step, options: list[str]) -> str:
    if step.action == Action.READ:
        return f"SELECT key, length, total FROM history_lists WHERE key = {step.key}"
    clause = f" WITH ({', '.join(options)})" if options else ""
    return f"CALL history_{step.action}({step.key}, {step.element}){clause}"


def format_batch(command: Command) -> list[str]:
    """Returns the statements of a command that is not interactive. Each has its own request ID, if any."""
    def list_options(step: Step) -> list[str]:
        name = f"rivals-{min(command.id, command.rival_id)}" if command.rival_id else step.element
        return ([f"request_id = 'history-{name}'"] * command.has_request_id
                + ["priority = 'low'"] * command.is_low_priority)

    return [_format_step(step, list_options(step)) for step in command.steps]


def format_block(command: Command) -> list[str]:
    """Returns the statements of an interactive command, from BEGIN to COMMIT."""
    settings = [f"SET LOCAL quorate.request_id = 'history-block-{command.id}'"] * command.has_request_id
    return ["BEGIN", *settings, *(_format_step(step, []) for step in command.steps), "COMMIT"]
