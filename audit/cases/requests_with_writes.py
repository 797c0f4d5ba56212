"""Requests to /v1/sql that write, and then read."""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, bug, main


@bug
def last_query_has_another_now():
    """The query that ends a request runs again after the commit, with a later `now()`, and so misses the rows that the request has stamped."""
    level = "REPEATABLE READ" if CONTROL else "READ COMMITTED"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE jobs (id INT PRIMARY KEY, claimed TIMESTAMPTZ); INSERT INTO jobs SELECT generate_series(0, 19)")
        claim = "SET TRANSACTION ISOLATION LEVEL {}; UPDATE jobs SET claimed = now() WHERE id = {}; SELECT id FROM jobs WHERE claimed = now()"
        found = sum([job] in cluster.run(claim.format(level, job)) for job in range(20))
        return found < 10, f"{found} of 20 requests found the job that they had claimed"


@bug
def last_query_fails_after_the_commit():
    """The error of a request's last query should undo the request. Others' writes make only its second run fail, so the writes stay."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE seats (show INT, guest INT, PRIMARY KEY (show, guest))")
        refused = {}

        def book(show, guest):
            request = f"INSERT INTO seats VALUES ({show}, {guest}); SELECT 1 / (count(*) <= 2)::int FROM seats WHERE show = {show}"
            status, reply = cluster.sql(request)
            if status != 200 or "error" in reply:
                refused[show, guest] = status, reply.get("error")

        for show in range(5):
            with ThreadPoolExecutor(1 if CONTROL else 8) as clients:
                list(clients.map(book, [show] * 8, range(8)))
        kept = [refused[show, guest] for show, guest in cluster.run("TABLE seats") if (show, guest) in refused]
        return bool(kept), f"{len(kept)} of {len(refused)} refused requests have left their row: {kept[:1]}"


@bug
def past_is_refused_after_a_write():
    """Setting a table back to a past time, in one transaction, is refused, although no change of that transaction can be in that past."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE rates (lane INT PRIMARY KEY, price INT) WITH (on_conflict = 'replace', history = '1 day'); INSERT INTO rates VALUES (1, 100)")
        [[then]] = cluster.run("SELECT now() FROM rates")
        cluster.run("INSERT INTO rates VALUES (1, 0), (2, 0)")
        restore = f"INSERT INTO rates SELECT * FROM rates FOR SYSTEM_TIME AS OF TIMESTAMPTZ '{then}'"
        _, reply = cluster.sql(f"DELETE FROM rates; {'COMMIT;' * CONTROL} {restore}")
        rows = cluster.run("TABLE rates")
        return rows != [[1, 100]], f"the table has {rows}: {reply.get('error', {}).get('message')}"


if __name__ == "__main__":
    main()
