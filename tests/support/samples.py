"""One value of each column type, for round trips through drivers."""

import datetime
import uuid
from decimal import Decimal

SAMPLE_COLUMNS = ("a BIGINT, b FLOAT, c TEXT, d BLOB, e BOOLEAN, f NUMERIC(12, 2), g DATE, h TIMESTAMP, "
                  "i TIMESTAMPTZ, j UUID")
SAMPLE_ROW = (
    -2**63, 0.1, "it's \\ é 😀", b"\x00\xff", True, Decimal("19.90"), datetime.date(1969, 12, 31),
    datetime.datetime(2026, 4, 15, 23, 30, 0, 250000),
    datetime.datetime(2026, 4, 15, 23, 30, tzinfo=datetime.timezone(datetime.timedelta(hours=-8))),
    uuid.UUID("f3a1c2d4-0000-4000-8000-0123456789ab"))
