#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition, and each side confirms a run.
# The subscriber stops during the partition. With CONTROL=1 the partition ends first.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from second_run import *

def check_promise() -> tuple[bool, str]:
    run = confirm_second_run()
    if IS_CONTROL:
        run.cluster.unblock_all()
        wait_until(run.subscriber.list_gaps, 120)
    return check_hidden_line(run)

run_scenario(check_promise)
PYTHON
