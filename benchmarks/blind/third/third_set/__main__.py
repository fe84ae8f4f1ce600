"""Usage: python3 -m third_set MODULE ROLE. Calls run_ROLE of that module in third_set.engines."""

import logging
import sys
from importlib import import_module

logging.basicConfig(format="%(asctime)s %(message)s")
module_name, role = sys.argv[1:]
getattr(import_module(f"third_set.engines.{module_name}"), f"run_{role}")()
