#!/usr/bin/env bash
# Expects that the publisher that started last keeps the stream. While the relays are paused, a publisher starts and, 10 s later, a standby.
# The relays then resume. The first publisher's round trip to them takes 400 ms, and the standby's 300 ms.
# With CONTROL=1 the standby's path has no delay, so its claim arrives before the first publisher asks the relays.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib
from cluster import *
from delay_proxy import delay_connections

FIRST_GROUP_ID, STANDBY_GROUP_ID = 33000, 33001

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    for relay_id, relay in cluster.relays.items():
        delay_connections(cluster, FIRST_GROUP_ID, relay_id, 0.4)
        delay_connections(cluster, STANDBY_GROUP_ID, relay_id, 0 if IS_CONTROL else 0.3)
        relay.send_signal(signal.SIGSTOP)
    first = cluster.start_publisher("scores", group_id=FIRST_GROUP_ID)
    wait_until(lambda: "no majority" in first.read_log(), 30, "the first publisher's warning, 5 s after its start")
    time.sleep(5)
    standby = cluster.start_publisher("scores", group_id=STANDBY_GROUP_ID)
    time.sleep(2)
    for relay in cluster.relays.values():
        relay.send_signal(signal.SIGCONT)
    wait_until(lambda: "superseded" in first.read_log() + standby.read_log(), 40, "a superseded publisher")
    with contextlib.suppress(BrokenPipeError):
        standby.write_lines(["after"])
    exit_code = standby.close_input()
    time.sleep(2)
    print("first publisher:\n%s\nstandby:\n%s" % (first.read_log(), standby.read_log()))
    return exit_code != 0, "the standby, which started 10 s later, exited with %s; the subscriber got %s" % (exit_code, subscriber.list_payloads())

run_scenario(check_promise)
PYTHON
