#!/usr/bin/env bash
# Expects that a standby's lines are confirmed, or fail at once, while four of five relays acknowledge them. One line is unconfirmed when
# the standby learns that two of those relays follow an earlier publisher's run. With CONTROL=1 that publisher reaches no relay.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

EARLIER_GROUP_ID, STANDBY_GROUP_ID = 30000, 30001

def partition_relays(cluster: Cluster, subscriber: Subscriber) -> None:
    """Separates relays 1 and 2 and the earlier publisher from the other processes."""
    for group_id in (EARLIER_GROUP_ID, 10001, 10002):
        cluster.block_connections(group_id, get_relay_ports(3, 4, 5))
    for group_id in (STANDBY_GROUP_ID, subscriber.group_id, 10003, 10004, 10005):
        cluster.block_connections(group_id, get_relay_ports(1, 2))

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    partition_relays(cluster, subscriber)
    for relay_id in (1, 2):
        cluster.relays[relay_id].send_signal(signal.SIGSTOP)
    earlier = cluster.start_publisher("scores", group_id=EARLIER_GROUP_ID)
    time.sleep(10)
    standby = cluster.start_publisher("scores", "--timeout", "30s", group_id=STANDBY_GROUP_ID)
    standby.write_lines(["first"])
    wait_until(lambda: "first" in subscriber.list_payloads(), 60, "the first line at the subscriber")
    if IS_CONTROL:
        earlier.stop(signal.SIGKILL)
    for relay_id in (1, 2):
        cluster.relays[relay_id].send_signal(signal.SIGCONT)
    time.sleep(15)
    cluster.relays[5].stop(signal.SIGKILL)
    standby.write_lines(["pending"])
    wait_until(lambda: "pending" in subscriber.list_payloads(), 60, "the pending line at the subscriber")
    cluster.unblock_all()
    time.sleep(15)
    standby.write_lines(["last"])
    wait_until(lambda: "last" in subscriber.list_payloads(), 60, "the last line at the subscriber")
    exit_code = standby.close_input(90)
    return exit_code == 5, "publish exited with %s: %s" % (exit_code, standby.read_log().splitlines()[-1:])

run_scenario(check_promise)
PYTHON
