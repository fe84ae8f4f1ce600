"""Usage: python3 -m second_set MODULE host|store, where MODULE is relative to this package."""

import sys
from importlib import import_module

from second_set.engine import Engine


def main() -> None:
    match sys.argv[1:]:
        case [module, "host" | "store" as role]:
            engine: Engine = import_module(f"second_set.{module}").ENGINE
            (engine.host() if role == "host" else engine.store()).serve_requests()
        case arguments:
            sys.exit(f"expected the arguments MODULE host|store, but found {arguments}")


if __name__ == "__main__":
    main()
