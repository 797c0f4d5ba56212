"""Sends one row for each line of its input, and prints what became of it. See producers.rs."""

import sys

import freshet

gateway, table, *name = sys.argv[1:]
producer = freshet.Client([gateway]).producer(*name)
for line in sys.stdin:
    try:
        assert producer.send(table, [{"id": int(line)}])["rows"] == 1
        print("acknowledged", flush=True)
    except freshet.Error as error:
        print("in_doubt" if error.code == "in_doubt" else "refused", flush=True)
