"""Batches that a producer takes for sent or for stored, although they are not. CONTROL=1 leaves each trigger out."""

import json

from libraries import address, freshet, node
from replays_and_fields import numbers
from rig import CONTROL, Cluster, bug, main


@bug
def failed_token_function_stops_producer():
    """The TypeScript client's token function throws once, so nothing is sent. Every other batch then fails with `in_doubt`."""
    with Cluster(workers=1, token="administrator-secret") as c:
        c.run("CREATE TABLE t (n INT)")
        codes = node(c, f"""
            let isDown = false;
            const token = () => {{ if (isDown) throw new Error("the login service is down"); return "{c.token}"; }};
            const producer = new freshet.Client(["{address(c)}"], {{ token }}).producer(), codes = [];
            for (const n of [1, 2, 3, 4]) {{
              isDown = n === 2 && {json.dumps(not CONTROL)};
              codes.push(await producer.send("t", [{{ n }}]).then(() => null, (error) => error.code ?? error.message));
            }}
            console.log(JSON.stringify(codes));""", timeout=180)
        return codes[2:] != [None, None], f"the errors are {codes}, and the table has {numbers(c)}"


def in_python(cluster, name, batches):
    producer, codes = freshet.Client([address(cluster)]).producer(name), []
    for table, rows in batches:
        try:
            producer.send(table, rows)
            codes.append(None)
        except freshet.Error as error:
            codes.append(error.code)
    return codes


def in_typescript(cluster, name, batches):
    return node(cluster, f"""
        const producer = new freshet.Client(["{address(cluster)}"]).producer("{name}"), codes = [];
        for (const [table, rows] of {json.dumps(batches)}) codes.push(await producer.send(table, rows).then(() => null, (it) => it.code));
        console.log(JSON.stringify(codes));""", timeout=180)


@bug
def refused_empty_batch_doubles_rows():
    """An empty batch for a missing table is refused and noted. A replay does not look for its note, and stores the next twice."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        codes = []
        for n, run in enumerate((in_python, in_typescript), 1):
            batches = [("missing", [{"n": 0}] * CONTROL), ("t", [{"n": n}])]
            codes += [run(c, run.__name__, batches) for _ in range(2)]
        return numbers(c) != [1, 2], f"the errors are {codes}, and the table has {numbers(c)}"


if __name__ == "__main__":
    main()
