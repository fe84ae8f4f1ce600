"""Usage: python3 -m first_set MODULE host|store, where MODULE is relative to first_set."""

import asyncio
import sys

from first_set.engine import load_engine_class

match sys.argv[1:]:
    case [module_name, "host"]:
        asyncio.run(load_engine_class(module_name)().serve_requests())
    case [module_name, "store"]:
        asyncio.run(load_engine_class(module_name).store_class().serve_requests())
    case arguments:
        sys.exit(f"expected the arguments MODULE host|store, but found {arguments}")
