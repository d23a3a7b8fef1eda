#!/usr/bin/env bash
# Expects that the publisher that started last keeps the stream. A partition leaves the first publisher with relays 4 and 5, which are paused.
# A standby starts 10 s later, and publishes through relays 1 to 3. The two relays resume, and 15 s later the partition ends.
# With CONTROL=1 the first publisher reaches no relay until the standby has reached all five.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib
from cluster import *

FIRST_GROUP_ID, STANDBY_GROUP_ID = 33000, 33001

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    for group_id, relay_ids in ((FIRST_GROUP_ID, (1, 2, 3)), (STANDBY_GROUP_ID, (4, 5))):
        cluster.block_connections(group_id, get_relay_ports(*relay_ids))
    for relay_id in (1, 2, 3):
        cluster.block_connections(10000 + relay_id, get_relay_ports(4, 5))
    for relay_id in (4, 5):
        cluster.block_connections(10000 + relay_id, get_relay_ports(1, 2, 3))
    cluster.block_connections(subscriber.group_id, get_relay_ports(4, 5))
    for relay_id in (4, 5):
        cluster.relays[relay_id].send_signal(signal.SIGSTOP)
    first = cluster.start_publisher("scores", group_id=FIRST_GROUP_ID)
    time.sleep(10)
    standby = cluster.start_publisher("scores", group_id=STANDBY_GROUP_ID)
    standby.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 30, "the standby's first line")
    if IS_CONTROL:
        cluster.block_connections(FIRST_GROUP_ID, get_relay_ports(4, 5))
    for relay_id in (4, 5):
        cluster.relays[relay_id].send_signal(signal.SIGCONT)
    time.sleep(15)
    if IS_CONTROL:
        first.send_signal(signal.SIGSTOP)
    cluster.unblock_all()
    time.sleep(8)
    first.send_signal(signal.SIGCONT)
    wait_until(lambda: "superseded" in first.read_log() + standby.read_log(), 40, "a superseded publisher")
    with contextlib.suppress(BrokenPipeError):
        standby.write_lines(["after"])
    exit_code = standby.close_input()
    time.sleep(2)
    print("first publisher:\n%s\nstandby:\n%s" % (first.read_log(), standby.read_log()))
    return exit_code != 0, "the standby, which started 10 s later, exited with %s; the subscriber got %s" % (exit_code, subscriber.list_payloads())

run_scenario(check_promise)
PYTHON
