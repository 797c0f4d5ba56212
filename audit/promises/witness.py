"""Writers and readers for tables other than those of `Run.begin`. Their record is judged by a function that the scenario gives."""

import random
from collections import Counter
from time import sleep, time

from corners import any_gateway
from edges import watch
from judge import difference
from rig import until


def deliver(run, producer, table, rows, query=""):
    """Sends a producer's next batch to any gateway until it is acknowledged, and gives the acknowledgement."""
    seq, deadline = run.seqs.get(producer, 0) + 1, time() + 120
    path = f"producer={producer}&seq={seq}{query}"
    while (reply := run.cluster.send(table, rows, path, via=any_gateway(run, run.rng), timeout=10))[0] != 200:
        assert reply[0] in (0, 429, 503) and time() < deadline, (table, reply, run.summary())
        sleep(0.2)
    run.seqs[producer] = seq
    return reply[1]


def repeat(run, *steps, pause=0.1):
    """Calls each step again and again in a thread of its own, with random numbers of its own. Gives a function that ends this."""
    ended = []

    def loop(step, rng):
        while not (ended or run.stopping):
            step(rng)
            sleep(pause)

    def end():
        ended.append(True)
        for thread in threads:
            thread.join()

    threads = [run.task(loop, step, random.Random(run.rng.random())) for step in steps]
    return end


class Witness:
    """Two subscribers that follow some views together and resume on any gateway, and a client that selects from each view."""

    def __init__(self, run, promises, views, **how):
        self.run, self.promises, self.views, self.seen, self.how = run, promises, views, [], how
        self.followers = [watch(run, promises, views, lambda epoch, rows: self.seen.append((epoch, rows)), **how) for _ in range(2)]
        self.end_queries = repeat(run, self.select, pause=0.3)

    def select(self, rng):
        view = rng.choice(self.views)
        status, reply = self.run.cluster.sql(f"SELECT * FROM {view}", via=any_gateway(self.run, rng), timeout=5, **self.how)
        if status == 200:
            self.seen.append((reply["epoch"], {view: list(map(tuple, reply["rows"]))}))
        elif status not in (0, 429, 503):
            self.run.check(self.promises, False, f"a query of {view} got {reply}")

    def record(self):
        """Each epoch that a reader saw with its views' rows, in order, once the subscribers have all that is acknowledged."""
        self.end_queries()
        last = self.run.cluster.acknowledged
        self.run.check("P40", until(lambda: min(self.followers)[0] >= last, 90), lambda: f"{self.views} stay behind: {self.run.summary()}")
        return sorted(list(self.seen), key=lambda sighting: sighting[0])

    def judge(self, right):
        """`right` gives a view's rows at an epoch, and is asked in the order of the epochs. Only a view's first wrong answer is reported."""
        wrong, record = set(), self.record()
        for epoch, views in record:
            for view in views.keys() - wrong:
                got, wanted = Counter(views[view]), Counter(right(view, epoch))
                complaint = got != wanted and f"{view} at epoch {epoch}: {difference(got, wanted)}"
                if not self.run.check(self.promises, not complaint, complaint):
                    wrong.add(view)
        self.run.note(f"{', '.join(self.views)}: {len(record)} answers at {len({epoch for epoch, _ in record})} epochs")
