"""The parts of dbt's test suite for adapters that do not expect a table or a snapshot. deploys.py runs them with pytest."""

import json
import os

import pytest
from dbt.tests.adapter.basic import (
    test_empty,
    test_ephemeral,
    test_generic_tests,
    test_singular_tests,
)
from dbt.tests.util import check_relations_equal, run_dbt

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return json.loads(os.environ["FRESHET_DBT_TARGET"])


class TestEmpty(test_empty.BaseEmpty):
    pass


class TestEphemeral(test_ephemeral.BaseEphemeral):
    def test_a_seed_is_loaded_again_under_its_views(self, project):
        run_dbt(["seed"])
        run_dbt(["run", "--full-refresh"])
        check_relations_equal(project.adapter, ["base", "view_model", "table_model"])


class TestGenericTests(test_generic_tests.BaseGenericTests):
    pass


class TestSingularTests(test_singular_tests.BaseSingularTests):
    pass
