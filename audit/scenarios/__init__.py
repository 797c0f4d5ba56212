"""The faults. Each scenario ends with enough nodes running, after which the cluster must catch up by itself."""
from . import changes, features, links, machines, mayhem, nodes, operators, overlaps, pace, pools, runaways, store, successors
from .common import SCENARIOS
