"""The ledger's operations. Each is idempotent, so ClusterClient may repeat it after any failure."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from psycopg import DataError, sql

from cluster_client import Connection


@dataclass(frozen=True)
class Receipt:
    user_id: int
    amount_cents: int
    merchant: str


def get_commit_index(connection: Connection) -> int:
    """Returns the highest index that the connection has written or read, without a round trip."""
    return int(connection.info.parameter_status("quorate.commit_index") or 0)


def create_schema(connection: Connection) -> None:
    connection.execute(Path(__file__).with_name("schema.sql").read_text())


def add_receipt(connection: Connection, receipt: Receipt, request_id: str) -> dict[str, int]:
    ((receipt_id,),) = connection.execute(
        "CALL add_receipt(%s, %s, %s) WITH (request_id = %s)",
        [receipt.user_id, receipt.amount_cents, receipt.merchant, request_id])
    return {"id": receipt_id, "commit_index": get_commit_index(connection)}


def read_delimiter(csv_data: bytes) -> str:
    """Returns the delimiter of the header line. Spreadsheets choose it by the locale."""
    if not csv_data:
        raise DataError("the file is empty: expected the header user_id,amount_cents,merchant")
    match = re.match(rb"[^,;\t\r\n]*([,;\t])( ?)", csv_data)
    if match and match[2]:
        raise DataError("line 1: spaces after the delimiter would be part of each merchant; remove them")
    return match[1].decode() if match else ","


def remove_trailing_empty_rows(csv_data: bytes, delimiter: str) -> bytes:
    content_bytes = len(csv_data.rstrip(f" \r\n{delimiter}".encode()))
    line_break = re.compile(rb"[\r\n]").search(csv_data, content_bytes)
    return csv_data[:line_break.start()] if line_break and content_bytes else csv_data


def upload_receipts(connection: Connection, csv_data: bytes, request_id: str) -> dict[str, int]:
    """Loads all rows or none. The server parses the CSV, and low priority lets single receipts go first."""
    delimiter = read_delimiter(csv_data)
    statement = sql.SQL("COPY receipts (user_id, amount_cents, merchant) FROM STDIN WITH (FORMAT csv, "
                        "HEADER MATCH, DELIMITER {}, priority 'low', request_id {})")
    with connection.cursor() as cursor:
        with cursor.copy(statement.format(delimiter, request_id)) as copy:
            copy.write(remove_trailing_empty_rows(csv_data, delimiter))
        return {"row_count": cursor.rowcount, "commit_index": get_commit_index(connection)}


def read_total(connection: Connection, user_id: int, min_commit_index: Optional[int]) -> dict[str, int]:
    """With min_commit_index, sees all writes up to it and asks no other node; without, all writes."""
    consistency = "linearizable" if min_commit_index is None else "session"
    with connection.transaction():
        connection.execute("SELECT set_config('quorate.read_consistency', %s, true)", [consistency])
        connection.execute("SELECT set_config('quorate.min_commit_index', %s, true)",
                           [str(min_commit_index or 0)])
        ((receipt_count, total_cents),) = connection.execute(
            "SELECT count(*), coalesce(sum(amount_cents), 0) FROM receipts WHERE user_id = %s", [user_id])
    return {"receipt_count": receipt_count, "total_cents": total_cents,
            "commit_index": get_commit_index(connection)}
