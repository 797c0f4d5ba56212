"""The dbt adapter for Freshet. It is dbt-postgres with other materializations, which are in `dbt/include/freshet`."""

from dataclasses import dataclass
from pathlib import Path

from dbt.adapters.base import AdapterPlugin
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


Plugin = AdapterPlugin(
    adapter=FreshetAdapter,
    credentials=FreshetCredentials,
    include_path=str(Path(__file__).parents[2] / "include" / "freshet"),
    dependencies=["postgres"],
)
