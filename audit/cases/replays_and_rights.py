"""Refusals after which a named producer's replay lost its count, in both clients. CONTROL=1 leaves each trigger out."""

import json

from handovers import old_cluster
from libraries import address, command, freshet, node
from replays_and_fields import numbers
from rig import CONTROL, Cluster, bug, main

ADMINISTRATOR = "administrator-secret"


def in_python(cluster, token, batches):
    """One run of a program that skips each refused batch. It gives each error's code, or None."""
    producer, codes = freshet.Client([address(cluster)], token).producer("job"), []
    for table, n in batches:
        try:
            producer.send(table, [{"n": n}])
            codes.append(None)
        except freshet.Error as error:
            codes.append(error.code)
    return codes


def in_typescript(cluster, token, batches):
    return node(cluster, f"""
        const producer = new freshet.Client(["{address(cluster)}"], {{ token: "{token}" }}).producer("job"), codes = [];
        for (const [table, n] of {json.dumps(batches)}) {{
          codes.push(await producer.send(table, [{{ n }}]).then(() => null, (error) => error.code));
        }}
        console.log(JSON.stringify(codes));""", timeout=180)


def in_both_clients(scene):
    """The scene has a token that may write `t` and `other`, and gives a complaint if something is wrong."""
    complaints = {}
    for run in in_python, in_typescript:
        with Cluster(workers=1, token=ADMINISTRATOR) as c:
            c.run("CREATE TABLE t (n INT); CREATE TABLE other (n INT PRIMARY KEY)")
            rights = "--ingest", "t,other", "--subscribe", "other"
            token = command(c, "token", "create", "job", *rights, "--token", c.token)[1].split()[0]
            complaints[run.__name__] = scene(c, lambda batches, c=c, run=run, token=token: run(c, token, batches))
    return any(complaints.values()), f"the complaints are {complaints}"


@bug
def forbidden_replay_loses_new_batch():
    """A stored batch gets 403 in a replay, which says nothing of its number. The next batch takes that number, so all later
    ones are one too low, and the first new batch is acknowledged as a duplicate."""
    def scene(c, run):
        batches = [("other", 1), ("t", 1), ("t", 2)]
        assert run(batches[:2]) == [None, None]
        if not CONTROL:
            c.run("REVOKE INSERT ON other FROM job")
        if (codes := run(batches))[-1] is None and numbers(c) != [1, 2]:
            return f"the errors are {codes}, and the table has {numbers(c)}"
        c.run("GRANT INSERT, UPDATE, DELETE ON other TO job")
        assert run(batches) == [None] * 3 and numbers(c) == [1, 2]

    return in_both_clients(scene)


def skips_first_batches_twice(statement):
    def scene(c, run):
        c.run(statement)
        first = [*[("t", 0)] * CONTROL, ("other", 1), ("other", 2), ("t", 1)]
        codes, again = run(first), run([*first, ("t", 2)])
        assert codes[-1] is None and all(codes[-3:-1]), codes
        if numbers(c) != [1, 2] or again != [*codes, None]:
            return f"the errors are {codes} and then {again}, and the table has {numbers(c)}"

    return in_both_clients(scene)


@bug
def first_batch_refused_by_policy_doubles_rows():
    """A 403 does not tell the client that its number is unused, so it leaves no note unless it has stored a batch before. But in
    a replay the gateway answers `duplicate` in place of a policy's 403."""
    return skips_first_batches_twice("CREATE POLICY p ON other USING (n > 0)")


@bug
def batch_that_was_always_forbidden_stops_replay():
    """A batch that gets 403 in both runs leaves its number to the next in both."""
    return skips_first_batches_twice("REVOKE INSERT ON other FROM job")


@bug
def many_refusals_double_rows():
    """A producer notes only 64 refused batches in a row. In a replay the 65th passes for a duplicate."""
    def scene(c, run):
        batches = [("t", n) for n in (1, *(f"bad {at}" for at in range(64 if CONTROL else 65)), 2)]
        assert run(batches)[-1] is None
        if (codes := run([batches[0], *batches[-2:]]))[-2] is None or numbers(c) != [1, 2]:
            return f"the last errors are {codes[-2:]}, and the table has {numbers(c)}"

    return in_both_clients(scene)


@bug
def replay_after_migration_loses_new_batch():
    """A stored batch is replayed after a new check. The TypeScript client takes it for one that was refused, although there
    is no such note. So all later numbers are one too low, and the first new batch is acknowledged as a duplicate."""
    def scene(c, run):
        batches = [("t", n) for n in (1, "bad", 2, 3)]
        codes = run(batches[:3])
        c.run(f"ALTER TABLE t ADD CHECK (n {'<> 9' if CONTROL else 'NOT IN (1, 2)'}) NOT VALID")
        if (again := run(batches)) != [*codes, None] or numbers(c) != [1, 2, 3]:
            return f"the errors are {codes} and then {again}, and the table has {numbers(c)}"

    return in_both_clients(scene)


@bug
def replay_across_upgrade_doubles_rows():
    """Format 4 kept no hashes. A plain retry is still a duplicate, but a replay that has one batch more must store nothing."""
    with old_cluster("FRESHET_FORMAT_4") as (c, upgrade):
        def run(seq, ns):
            producer = freshet.Client([address(c)]).producer("job", seq)
            try:
                return [producer.send("t", [{"n": n}])["duplicate"] for n in ns]
            except freshet.Error as error:
                return error.code

        c.run("CREATE TABLE t (n INT)")
        for seq, n in (1, 1), (2, 3):
            assert c.send("t", [{"n": n}], f"producer=job&seq={seq}")[0] == 200
        upgrade()
        assert c.send("t", [{"n": 3}], "producer=job&seq=2")[1]["duplicate"]
        outcomes = [None if CONTROL else run(1, [1, 2, 3]), run(3, [4]), run(3, [4, 5])]
        return numbers(c) != [1, 3, 4, 5], f"the runs gave {outcomes}, and the table has {numbers(c)}"


if __name__ == "__main__":
    main()
