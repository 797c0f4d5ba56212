"""Django and SQLAlchemy migrate a schema and write through it. Usage: orms_client.py CHECK CONNINFO"""

import sys

import psycopg


def check_django(address):
    import django
    from django.conf import settings

    database = {"ENGINE": "django.db.backends.postgresql", "NAME": "freshet", "USER": "freshet", "HOST": address["host"], "PORT": address["port"]}
    settings.configure(DATABASES={"default": database}, USE_TZ=True)
    django.setup()
    from django.db import IntegrityError, connection, migrations, models, transaction
    from django.db.migrations.executor import MigrationExecutor
    from django.db.migrations.state import ProjectState

    executor, state = MigrationExecutor(connection), ProjectState()

    def migrate(name, *operations):
        nonlocal state
        state = executor.apply_migration(state, type("Migration", (migrations.Migration,), {"operations": operations})(name, "desk"))
        return state.apps.get_model("desk", "Alert").objects

    def shown():
        with connection.cursor() as cursor:
            cursor.execute("SELECT * FROM open_alerts")
            return cursor.fetchall()

    fields = [
        ("id", models.AutoField(primary_key=True)),
        ("truck", models.IntegerField(db_index=True)),
        ("note", models.CharField(max_length=20, db_index=True)),
        ("acked_by", models.TextField(null=True)),
    ]
    alerts = migrate("0001", migrations.CreateModel("Alert", fields))
    with connection.cursor() as cursor:
        cursor.execute("CREATE MATERIALIZED VIEW open_alerts AS SELECT count(*), sum(truck) FROM desk_alert WHERE acked_by IS NULL")
    assert alerts.create(truck=7, note="hot").id == 1
    many = alerts.bulk_create([alerts.model(truck=100 - n, note=f"n{n}") for n in range(40)])
    assert [(it.id, it.truck) for it in many] == list(alerts.filter(id__gt=1).order_by("id").values_list("id", "truck"))
    alerts.bulk_create([alerts.model(truck=1, note="")], ignore_conflicts=True)
    with transaction.atomic():
        first = alerts.select_for_update().get(id=1)
        first.acked_by = "ann"
        first.save()
    assert alerts.update_or_create(truck=1, defaults={"note": "cold"})[1] is False
    assert alerts.get_or_create(truck=2, defaults={"note": ""})[1] is True
    try:
        alerts.create(id=1, truck=0, note="")
        raise AssertionError("the id is taken")
    except IntegrityError:
        pass
    assert alerts.filter(truck__gt=62).delete()[0] == 38
    assert shown() == [(4, 61 + 62 + 1 + 2)]

    migrate("0002", migrations.AddField("Alert", "urgent", models.BooleanField(default=False)))
    migrate("0003", migrations.RenameField("Alert", "truck", "vehicle"), migrations.AddField("Alert", "tries", models.PositiveIntegerField(db_default=3)))
    migrate("0004", migrations.AlterField("Alert", "note", models.CharField(max_length=200, db_index=True, null=True)))
    migrate("0005", migrations.AlterField("Alert", "id", models.BigAutoField(primary_key=True)))
    alerts = migrate("0006", migrations.AlterField("Alert", "vehicle", models.BigIntegerField(db_index=True)))
    made = alerts.create(vehicle=5_000_000_000, note=None)
    assert (made.id, made.tries) == (44, 3), made.id
    assert shown() == [(5, 5_000_000_126)]
    alerts = migrate("0007", migrations.AlterField("Alert", "acked_by", models.TextField(default="nobody")))
    assert shown() == [(0, None)]
    assert list(alerts.filter(id=1).values_list("vehicle", "note", "acked_by", "urgent", "tries")) == [(7, "hot", "ann", False, 3)]
    assert len(executor.recorder.applied_migrations()) == 7


def check_sqlalchemy(address):
    import sqlalchemy as sa
    from alembic.migration import MigrationContext
    from alembic.operations import Operations
    from sqlalchemy import orm

    class Base(orm.DeclarativeBase):
        pass

    class Load(Base):
        __tablename__ = "loads"
        id = orm.mapped_column(sa.Integer, primary_key=True)
        ticket = orm.mapped_column(sa.BigInteger, sa.Identity(start=100, increment=10))
        weight = orm.mapped_column(sa.Integer, index=True)
        state = orm.mapped_column(sa.String(10), server_default="new")

    engine = sa.create_engine(f"postgresql+psycopg://freshet@{address['host']}:{address['port']}/freshet")
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session:
        loads = [Load(weight=50 - n) for n in range(30)]
        session.add_all(loads)
        session.commit()
        assert [(it.id, it.ticket, it.weight, it.state) for it in loads] == [(n + 1, 100 + 10 * n, 50 - n, "new") for n in range(30)]
        session.get(Load, 2, with_for_update=True).state = "claimed"
        session.delete(loads[0])
        session.commit()
        assert session.scalars(sa.update(Load).where(Load.state == "claimed").values(weight=0).returning(Load.id)).all() == [2]
        session.commit()
    with engine.begin() as connection:
        operations = Operations(MigrationContext.configure(connection))
        operations.add_column("loads", sa.Column("urgent", sa.Boolean, nullable=False, server_default=sa.false()))
        operations.alter_column("loads", "weight", new_column_name="kg", type_=sa.BigInteger, nullable=False)
    with engine.connect() as connection:
        columns = {it["name"]: (str(it["type"]), it["nullable"]) for it in sa.inspect(connection).get_columns("loads")}
        assert (columns["kg"], columns["urgent"]) == (("BIGINT", False), ("BOOLEAN", False)), columns
        assert connection.execute(sa.text("SELECT count(*), sum(kg) FROM loads WHERE NOT urgent")).all() == [(29, sum(range(21, 49)))]


def check_describing(address):
    """A write is not applied by describing it, nor by a prepared statement whose columns have changed."""
    with psycopg.connect(**address, autocommit=True) as link:
        link.execute("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT)")
        raw = link.pgconn
        raw.prepare(b"add", b"INSERT INTO t (n) VALUES (1) RETURNING *")
        assert raw.describe_prepared(b"add").nfields == 2
        assert raw.exec_prepared(b"add", []).command_status == b"INSERT 0 1"
        assert link.execute("SELECT * FROM t").fetchall() == [(1, 1)]

    import asyncio

    import asyncpg

    async def change_columns():
        link = await asyncpg.connect(host=address["host"], port=address["port"], user="freshet")
        add = "INSERT INTO t (n) VALUES ($1) RETURNING *"
        assert len(await link.fetchrow(add, 2)) == 2
        await link.execute("ALTER TABLE t ADD note TEXT")
        assert len(await link.fetchrow(add, 3)) == 3
        assert await link.fetchval("SELECT array_agg(n ORDER BY n) FROM t") == [1, 2, 3]

    asyncio.run(change_columns())


if __name__ == "__main__":
    globals()[f"check_{sys.argv[1]}"](psycopg.conninfo.conninfo_to_dict(sys.argv[2]))
