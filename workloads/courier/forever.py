"""Rewrites Courier's schema and views into the form whose state should stop growing."""
import re

# A second of the run is this many of business. It is a power of two, so that differences of times are exact as floats.
SPEED = 64
# How far back the views look, and for how long an order lives. These are real times, as are the two below.
HORIZON = "INTERVAL '5 minutes'"
RETENTION = "10 minutes"
# Events are up to half a minute out of order. The rest is for producers that a fault holds up.
WATERMARK = "INTERVAL '2 minutes'"

EVENT_TIMES = {"order_events": "happened_at", "order_items": "added_at", "pings": "sent_at", "app_events": "happened_at",
               "payments": "paid_at", "ratings": "rated_at"}
# These need no window. They keep a fixed amount for each courier or dish, or what the watermark has not passed.
ALL_TIME = ("courier_position", "courier_trail_", "courier_pay_", "missed_bestsellers_", "recovered_declines_")

BUILDING_BLOCKS = "CREATE VIEW present AS SELECT localtimestamp AS now_at;\n" + "".join(
    f"CREATE VIEW recent_{table} AS SELECT * FROM {table} WHERE {time} > localtimestamp - {HORIZON};\n"
    for table, time in EVENT_TIMES.items())


def schema(original: str) -> str:
    """Gives the tables of events a watermark and a retention, and has orders expire."""
    def bounded(match: re.Match[str]) -> str:
        statement, table = match[1], match[2]
        if table == "orders":
            return f"{statement})\n    WITH (ttl_expiration_expression = $$placed_at + {HORIZON}$$);"
        if time := EVENT_TIMES.get(table):
            return f"{statement},\n    WATERMARK FOR {time} AS {time} - {WATERMARK}) WITH (retention = '{RETENTION}');"
        return match[0]

    return re.sub(r"(CREATE TABLE (\w+) .*?)\);", bounded, re.sub(r"--.*\n", "", original), flags=re.DOTALL)


def view(name: str, query: str) -> str:
    """The query by the wall clock, and over recent events only."""
    has_own_window = re.search(r"(happened|added|sent|paid|rated)_at > (\(SELECT now_at|k\.now_at)", query)
    query = re.sub(r"'(\d+) minutes'", lambda match: f"'{int(match[1]) * 60_000_000 // SPEED} microseconds'", query)
    query = query.replace("date_trunc('minute'", "date_trunc('second'").replace("date_trunc('hour'", "date_trunc('minute'")
    query = re.sub(r"\bclock\b", "present", query.replace("(SELECT now_at FROM clock)", "localtimestamp"))
    query = query.replace("r.paid_at > d.paid_at", "r.paid_at > d.paid_at AND r.paid_at < d.paid_at + INTERVAL '2 minutes'")
    if has_own_window or name.startswith(ALL_TIME):
        return query
    tables = "|".join(EVENT_TIMES)
    return re.sub(rf"(?<=FROM |JOIN )(?:{tables})\b|\b(?:{tables})(?=\.)", r"recent_\g<0>", query)
