"""Scenarios for twins. Each has 24 workers and the default settings."""

from time import sleep, time

from rig import until
from scenarios import SCENARIOS, harass, scenario


def has_twins(run):
    teams = run.status().get("teams", [])
    return teams and all([twin["state"] for twin in team["twins"]] == ["healthy"] * 2 for team in teams)


def await_twins(run):
    run.settle()
    run.check("P118", until(lambda: has_twins(run), 90), lambda: f"no twins: {run.status()['teams'][0]['twins_reason']}")


def workers_of(run, second):
    """The members of all twins B, or of all twins A."""
    workers = run.status()["workers"]
    return [worker["name"] for worker in workers if any(team.endswith("+") == second for team in worker["teams"])]


@scenario(workers=24)
def twins(run, rng):
    """In each twin in turn, a worker is killed, frozen and slowed, leaves and joins. Then a whole side is frozen during DDL."""
    cluster = run.cluster
    run.also = " P121"
    run.begin(rate=5000)
    await_twins(run)
    placed = [set(team["owners"]) for team in cluster.ask("GET", "/v1/placement")[1]["teams"]]
    run.check("P118", len(placed) == 2 * len(run.status()["teams"]) and sum(map(len, placed)) == 24, f"the owners are {placed}")

    faults = {
        "is killed": lambda name: cluster.crash(name, seconds=3, disk="empty"),
        "is frozen": lambda name: cluster.freeze(name, seconds=3),
        "is five times slower": lambda name: cluster.throttle(name, seconds=6),
        "leaves and joins": lambda name: (cluster.leave(name), cluster.come_back(name)),
    }
    for what, inflict in faults.items():
        for second in (False, True):
            start, name = time(), rng.choice(workers_of(run, second))
            inflict(name)
            await_twins(run)
            run.fresh("P119", f"{name} of twin {'AB'[second]} {what}", start, 1)

    for second in (True, False):
        start, names = time(), workers_of(run, second)
        frozen = run.task(cluster.freeze, *names, seconds=12)
        run.create(f"beside_{'ab'[second]}", like="heavy")
        run.check("P120", frozen.is_alive(), "a CREATE waited for a frozen twin", timed=True)
        frozen.join()
        waits = [batch.acked - batch.sent for batch in run.batches if batch.sent > start]
        run.check("P120", max(waits) < 1, f"a batch waited {max(waits):.1f} s for a frozen twin", timed=True)
        run.fresh("P120", f"all of side {'AB'[second]} is frozen", start, 2)
        await_twins(run)
    harass(run, rng, 20, hands=3)()


@scenario(workers=24)
def no_twins(run, rng):
    """An operator has turned twins off."""
    run.begin(rate=5000)
    sleep(10)
    teams = [team for _, _, status, _ in run.statuses if status for team in status["teams"]]
    run.check("P118", not any(team["twins"] for team in teams), "there are twins")
    run.check("P118", teams[-1]["twins_reason"] == "twins are turned off", teams[-1]["twins_reason"])


SCENARIOS["no_twins"][1]["flags"]["coordinator"] = ["--no-twins"]
