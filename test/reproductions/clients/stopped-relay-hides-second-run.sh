#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition, and each side confirms a run.
# The substituted relay stops before the partition heals. The other two of its majority keep running, and stay on the route.
# With CONTROL=1 it keeps running too.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from second_run import *

def check_promise() -> tuple[bool, str]:
    run = confirm_second_run(is_substituted=True)
    if not IS_CONTROL:
        run.cluster.relays[run.first_side[0]].stop()
    run.cluster.unblock_all()
    time.sleep(40)
    for relay_id in run.first_side[1:]:
        with open("%s/devnet/relay-%d/runs.json" % (run.cluster.directory, relay_id)) as run_file:
            records = json.load(run_file)["streams"].values()
        log_message("relay", relay_id, "has the route versions and branch counts", [(record["route_version"], len(record.get("branches", []))) for record in records])
    return check_hidden_line(run)

run_scenario(check_promise)
PYTHON
