"""Exits at once on SIGTERM, and leaves recovery to lease expiry."""

import os

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine


class Host(ReplayHost):
    def stop_host(self) -> None:
        os._exit(0)


ENGINE = Engine(Host, ReplayStore)
