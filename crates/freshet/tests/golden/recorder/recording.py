"""Sends the same input to Freshet and to PostgreSQL, and notes PostgreSQL's answers.

Until the cluster is killed, each step is carried out, and Freshet's answers are only compared. After that, Freshet's
part of each step is written to `steps.json`, for a later version to carry out. `tests/it/golden/steps.rs` reads it.
"""

import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from servers import Cluster, Postgres, free_port, until

# Freshet's INSERT replaces the row of its key.
UPSERT = """
CREATE FUNCTION replace_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('DELETE FROM %I WHERE id = $1', TG_TABLE_NAME) USING NEW.id; RETURN NEW; END $$
"""


def sorted_rows(rows: list[Any]) -> list[str]:
    return sorted(json.dumps(list(row)) for row in rows)


class Recording:
    def __init__(self, binary: str, folder: Path) -> None:
        self.folder, self.cluster = folder, Cluster(binary, folder)
        self.oracle = Postgres(folder / "oracle", "127.0.0.1", free_port())
        self.oracle.run(UPSERT)
        self.epoch = 0
        # The tables and views that `check_all` compares.
        self.checked: list[str] = []
        # For a table with expired rows, the oracle's table that has only the rows that a new view covers.
        self.retained: dict[str, str] = {}
        self.steps: list[dict[str, Any]] | None = None

    def freshet(self, sql: str, token: str | None = None) -> Any:
        if self.steps is not None:
            return self.steps.append({"do": "run", "sql": sql, "token": token})
        reply = self.cluster.call(f"/v1/sql?min_epoch={self.epoch}", sql, token)
        self.epoch = max(self.epoch, reply["epoch"])
        return reply.get("rows")

    def both(self, sql: str) -> None:
        self.freshet(sql)
        self.oracle.run(sql)

    def table(self, name: str, columns: str, options: str = "", watermark: str = "") -> None:
        self.freshet(f"CREATE TABLE {name} ({columns}{watermark and ', ' + watermark}) {options and f'WITH ({options})'}")
        self.oracle.run(f"CREATE TABLE {name} ({columns})")
        if "PRIMARY KEY" in columns:
            # Before format 5, every keyed table replaced rows.
            if any("on_conflict" in table for table in self.cluster.call("/v1/catalog")["tables"]):
                self.freshet(f"ALTER TABLE {name} SET (on_conflict = 'replace')")
            self.oracle.run(f"CREATE TRIGGER upsert BEFORE INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION replace_row()")
        if watermark:
            self.oracle.run(f"CREATE TABLE {name}_late ({columns})")
        # What a short retention still has depends on the date.
        if "second" not in options:
            self.checked.append(name)

    def views(self, queries: dict[str, str], pool: str = "default") -> None:
        """Creates these in one request."""
        options = "" if pool == "default" else f"WITH (pool = '{pool}') "
        self.freshet(";".join(f"CREATE MATERIALIZED VIEW {name} {options}AS {query}" for name, query in queries.items()))
        for name, query in queries.items():
            self.oracle_view(name, query)

    def oracle_view(self, name: str, query: str) -> None:
        for table, retained in self.retained.items():
            query = re.sub(rf"\b{table}\b", retained, query)
        self.oracle.run(f"CREATE VIEW {name} AS {query}")
        self.checked.append(name)

    def expire(self, table: str) -> None:
        """Waits until the table is empty. Views that are created from now on cover only later rows."""
        until(f"{table} is empty", lambda: self.freshet(f"SELECT count(*) FROM {table}") == [[0]])
        later = self.retained[table] = f"{table}_after_{self.epoch}"
        self.oracle.run(f"""
            CREATE TABLE {later} (LIKE {table});
            CREATE FUNCTION {later}() RETURNS trigger LANGUAGE plpgsql AS
                $$ BEGIN INSERT INTO {later} SELECT NEW.*; RETURN NEW; END $$;
            CREATE TRIGGER {later} AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {later}()""")

    def send(self, table: str, rows: list[Any], producer: str, seq: int, token: str | None, is_new: bool) -> None:
        path = f"/v1/tables/{table}/rows?producer={producer}&seq={seq}"
        body = "".join(json.dumps(row) + "\n" for row in rows)
        if is_new:
            self.oracle_rows(table, rows)
        if self.steps is not None:
            return self.steps.append({"do": "send", "path": path, "body": body, "token": token, "duplicate": not is_new})
        self.epoch = max(self.epoch, self.cluster.call(path, body, token, "application/x-ndjson")["epoch"])

    def oracle_rows(self, table: str, rows: list[Any]) -> None:
        self.oracle.run(f"INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, '{json.dumps(rows)}')")

    def check(self, source: str, token: str | None = None, visible: str = "true", eventually: bool = False) -> None:
        """Compares all columns as text. The oracle's rows are those for which `visible` holds."""
        columns = ", ".join(f'"{name}"::text' for name in self.oracle.columns(f"SELECT * FROM {source}"))
        sql = f"SELECT {columns} FROM {source}"
        rows = self.oracle.run(f"SELECT {columns} FROM (SELECT * FROM {source}) all_rows WHERE {visible}")
        if self.steps is not None:
            return self.steps.append({"do": "check", "sql": sql, "token": token, "rows": rows, "eventually": eventually})
        if eventually:
            until(f"{source} is right", lambda: sorted_rows(self.freshet(sql, token)) == sorted_rows(rows))
        found = sorted_rows(self.freshet(sql, token))
        assert found == sorted_rows(rows), f"{sql}: {found[:5]} and not {sorted_rows(rows)[:5]}"

    def check_all(self, eventually: bool = False) -> None:
        for name in self.checked:
            self.check(name, eventually=eventually)

    def later(self, do: str, **fields: Any) -> None:
        assert self.steps is not None
        self.steps.append({"do": do, **fields})

    def until_checkpoint(self) -> None:
        until("a checkpoint", lambda: self.cluster.status()["checkpoint_epoch"] >= self.epoch)

    def stop_checkpoints(self) -> None:
        """What is sent from now on is only in the log."""
        self.until_checkpoint()
        self.cluster.start("c1", "--checkpoint-interval=1h")
        self.cluster.settle()
        time.sleep(2)

    def kill(self) -> None:
        self.cluster.kill(*self.cluster.nodes)
        self.steps = []

    def archive(self, path: Path, *members: str) -> None:
        assert not path.exists(), f"{path} exists, and a recorded store is never replaced"
        (self.folder / "steps.json").write_text(json.dumps(self.steps))
        anonymous = ["--owner=0", "--group=0", "--numeric-owner", "--sort=name"]
        subprocess.run(["tar", *anonymous, "-cJf", path, "steps.json", *members], cwd=self.folder, check=True)

    def close(self) -> None:
        self.cluster.kill(*self.cluster.nodes)
        self.oracle.stop()
