#!/usr/bin/env bash
# Expects that the publisher that started last keeps the stream. The first publisher cannot reach the relays from its start.
# A standby starts 10 s later and publishes for 10 s, and then the partition ends.
# With CONTROL=1 the partition begins 3 s after the first publisher has started. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

FIRST_GROUP_ID = 33000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    if not IS_CONTROL:
        cluster.block_connections(FIRST_GROUP_ID, get_relay_ports(*cluster.relays))
    first = cluster.start_publisher("scores", group_id=FIRST_GROUP_ID)
    time.sleep(3)
    cluster.block_connections(FIRST_GROUP_ID, get_relay_ports(*cluster.relays))
    time.sleep(7)
    standby = cluster.start_publisher("scores")
    standby.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 20, "the standby's first line")
    time.sleep(10)
    cluster.unblock_all()
    wait_until(lambda: "superseded" in first.read_log() + standby.read_log(), 40, "a superseded publisher")
    standby.write_lines(["after"])
    exit_code = standby.close_input()
    time.sleep(2)
    print("first publisher:\n%s\nstandby:\n%s" % (first.read_log(), standby.read_log()))
    return exit_code != 0, "the standby, which started 10 s later, exited with %s; the subscriber got %s" % (exit_code, subscriber.list_payloads())

run_scenario(check_promise)
PYTHON
