"""The definition of an engine."""

from typing import NamedTuple

from second_set.host import LeaseHost
from second_set.store import LeaseStore


class Engine(NamedTuple):
    host: type[LeaseHost]
    store: type[LeaseStore]
