"""docs/overload.md promises that the COMMIT of an admitted block is never refused."""

import contextlib

import pytest

from support.long_changes import SMALL_FLAGS
from support.outcomes import receive_sqlstate, send_query

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_commit_is_not_refused_while_the_writes_that_wait_for_a_load_fill_their_share(start_cluster):
    node = start_cluster("--layout", "1", *SMALL_FLAGS).wait_for_master()
    node.query("CREATE TABLE items (note TEXT)")
    with contextlib.ExitStack() as stack:
        block, loader, waiter = (stack.enter_context(contextlib.closing(node.connect())) for _ in range(3))
        block.execute("BEGIN")
        block.execute("INSERT INTO items VALUES ('admitted')")
        loader.execute("BEGIN")
        with loader.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write(f"{'x' * 50_000}\n" * 100)
        send_query(waiter, f"INSERT INTO items VALUES ('{'x' * 4_300_000}')")
        receive_sqlstate(waiter, 2)
        send_query(block, "COMMIT")
        assert receive_sqlstate(block, 3) != "53000"
