"""The machine's wall clock, which clock experiments do not shift."""

import ctypes
import time

# A symbol that is looked up in this handle is the C library's own, even if libfaketime is preloaded.
LIBC = ctypes.PyDLL("libc.so.6")


def read_real_time() -> float:
    timespec = (ctypes.c_long * 2)()
    LIBC.clock_gettime(time.CLOCK_REALTIME, timespec)
    return float(timespec[0] + timespec[1] / 1e9)
