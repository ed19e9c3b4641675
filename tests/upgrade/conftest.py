"""The data of releases before e1da65a needs the program that `make upgrade-program` builds."""

import pytest

from support.upgrade_database import UPGRADE_PROGRAM


@pytest.fixture(autouse=True, scope="module")
def require_upgrade_program(request):
    if not UPGRADE_PROGRAM.exists() and not request.module.__name__.endswith(("version_4", "versions")):
        pytest.skip("needs `make upgrade-program`")
