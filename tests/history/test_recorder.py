"""The recorder's read of the final state."""

from unittest.mock import Mock

import psycopg

from history import recorder
from history.endpoint import Endpoint


def test_final_read_is_repeated_if_its_snapshot_is_too_old(monkeypatch):
    replica = object()
    replies = [psycopg.errors.SerializationFailure("snapshot too old"), replica, replica]
    monkeypatch.setattr(recorder, "_read_replica", Mock(side_effect=replies))
    monkeypatch.setattr(recorder, "wait_for_writes", Mock())
    assert recorder._read_final_state([Endpoint("a1", "a", "", "")]) == {"a1": replica}
