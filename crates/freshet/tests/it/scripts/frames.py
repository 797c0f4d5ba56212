"""The Python client with lists as parameters, and with stand-ins for the values of NumPy and pandas."""

import sys
from types import SimpleNamespace

import freshet


class NAType:
    pass


class Scalar:
    def __init__(self, kind, text):
        self.dtype, self.text = SimpleNamespace(kind=kind), text

    def __str__(self):
        return self.text


class Array(Scalar):
    def __iter__(self):
        return (Scalar("i", str(number)) for number in range(3))


client = freshet.Client(sys.argv[1:])
client.sql("CREATE TABLE t (id INT, missing TEXT, never TEXT, doc JSONB, tags TEXT[])")
doc = [Scalar("f", "0.1"), Scalar("b", "True"), Array("i", "[0 ... 2]")]
row = {"id": Scalar("i", "1"), "missing": NAType(), "never": Scalar("M", "NaT"), "doc": doc, "tags": {"a"}}
epoch = client.producer().send("t", [row])["epoch"]
expected = {"id": 1, "missing": None, "never": None, "doc": [0.1, True, [0, 1, 2]], "tags": ["a"]}
assert client.sql("SELECT * FROM t", epoch) == [expected]

for expression, value, result in [
    ("$1::int[]", [1, None], [1, None]),
    ("$1::text[]", ['a"', "NULL", "b,c"], ['a"', "NULL", "b,c"]),
    ("$1::timestamptz[]", ["2027-01-04T08:00:00Z"], ["2027-01-04T08:00:00Z"]),
    ("id = ANY($1)", [2, 1], True),
    ("id = ANY($1)", [], False),
    ("tags && $1", ["b", "a"], True),
    ("doc @> $1", [], True),
    ("$1::jsonb", [], []),
    ("$1::text", [1, 2], "[1, 2]"),
]:
    rows = client.sql(freshet.Query(f"SELECT {expression} AS x FROM t", value), epoch)
    assert rows == [{"x": result}], (expression, rows)
