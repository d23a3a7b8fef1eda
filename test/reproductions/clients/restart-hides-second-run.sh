#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition, and each side confirms a run.
# The subscriber is cut off while the partition heals, the relays exchange their proofs, and they restart one at a time with SIGTERM.
# With CONTROL=1 no relay restarts.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from second_run import *

def read_run_file(cluster: Cluster, relay_id: int) -> str:
    with open("%s/devnet/relay-%d/runs.json" % (cluster.directory, relay_id)) as run_file:
        return run_file.read()

def check_promise() -> tuple[bool, str]:
    run = confirm_second_run()
    cluster, subscriber, _, first_side, standby_side, _ = run
    cluster.unblock_all()
    cluster.block_connections(SUBSCRIBER_GROUP_ID, get_relay_ports(*cluster.relays))
    wait_until(lambda: all("branches" in read_run_file(cluster, relay_id) for relay_id in standby_side), 60, "the exchange of proofs")
    time.sleep(10)
    for relay_id in [] if IS_CONTROL else first_side[1:] + standby_side:
        cluster.restart_relay(relay_id)
    time.sleep(5)
    cluster.unblock_all()
    return check_hidden_line(run)

run_scenario(check_promise)
PYTHON
