"""For cases that must be set up before something ends by itself, such as a row's lifetime. No verdict is ever tried again."""

import contextlib
import functools
import time


class Outrun(Exception):
    """It has ended before the case was ready, so nothing was judged."""


def doubling(first):
    """Gives the case this amount, and twice as much whenever it is outrun."""
    def decorate(case):
        @functools.wraps(case)
        def play():
            for factor in 1, 2, 4:
                with contextlib.suppress(Outrun):
                    return case(factor * first)
            return case(8 * first)
        return play
    return decorate


@contextlib.contextmanager
def lifetime(seconds):
    """The block makes something that lasts so long, and asserts that it is there. That may fail only once the time has passed."""
    began = time.time()
    try:
        yield
    except AssertionError as error:
        if time.time() - began < seconds:
            raise
        raise Outrun from error
