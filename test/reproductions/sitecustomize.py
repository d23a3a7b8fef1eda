"""Makes every failure of a script exit with 2, because Python's own code of 1 means here that the bug has shown.

Python imports this module at its start from PYTHONPATH, so it also covers a script's syntax and import errors. Each directory of
Python scripts has a symbolic link to it.
"""
import sys
import threading
from typing import Any, NoReturn

HARNESS_FAILURE_CODE = 2
thread_errors: list[BaseException] = []


def handle_exception(*exception_info: Any) -> NoReturn:
    sys.__excepthook__(*exception_info)
    sys.exit(HARNESS_FAILURE_CODE)


def record_thread_error(arguments: Any) -> None:
    thread_errors.append(arguments.exc_value)
    threading.__excepthook__(arguments)


def check_threads() -> None:
    """Raises the first uncaught exception of another thread. A verdict without that thread's work would be wrong."""
    if thread_errors:
        raise thread_errors[0]


sys.excepthook, threading.excepthook = handle_exception, record_thread_error
