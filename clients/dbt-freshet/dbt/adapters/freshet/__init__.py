"""The dbt adapter for Freshet. It is dbt-postgres with other materializations, which are in `dbt/include/freshet`."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from threading import Lock
from typing import Any

from dbt.adapters.base import AdapterPlugin, available
from dbt.adapters.postgres import (
    PostgresAdapter,
    PostgresConnectionManager,
    PostgresCredentials,
)


@dataclass
class FreshetCredentials(PostgresCredentials):
    @property
    def type(self) -> str:
        return "freshet"


class FreshetConnectionManager(PostgresConnectionManager):
    TYPE = "freshet"


class FreshetAdapter(PostgresAdapter):
    ConnectionManager = FreshetConnectionManager
    # Replacing a view replaces its readers too, so two transactions conflict if their models have a reader in common.
    # That reader need not be in the project, so all models and seeds take turns. Tests only read.
    _turn = Lock()

    def pre_model_hook(self, config: Mapping[str, Any]) -> bool:
        return config.get("materialized") not in ("test", "unit") and self._turn.acquire()

    def post_model_hook(self, config: Mapping[str, Any], context: bool) -> None:
        if context:
            self._turn.release()

    @available.parse_none  # type: ignore[untyped-decorator]
    def is_refused(self, sql: str) -> bool:
        """Tries DDL and undoes it. It goes past dbt, which would end the whole transaction at an error."""
        connection, cursor = self.add_query("savepoint trial")
        try:
            cursor.execute(sql)
        except connection.handle.DatabaseError:
            return True
        finally:
            self.add_query("rollback to trial")
        return False


Plugin = AdapterPlugin(
    adapter=FreshetAdapter,
    credentials=FreshetCredentials,
    include_path=str(Path(__file__).parents[2] / "include" / "freshet"),
    dependencies=["postgres"],
)
