"""The `sealedsum` command, for those who installed only the wheel."""

import os
import sys

from sealedsum._command import EXECUTABLE


def main() -> None:
    os.execv(EXECUTABLE, [EXECUTABLE, *sys.argv[1:]])


if __name__ == "__main__":
    main()
