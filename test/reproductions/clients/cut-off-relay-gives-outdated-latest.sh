#!/usr/bin/env bash
# Expects that --latest starts at the latest message that relays retain. One publish command sends "old". A second one cannot reach relay 5,
# and the other four confirm "new". 5 s after it has exited with 0, five subscribers start with --latest.
# With CONTROL=1 the second command reaches every relay.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID = 33000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    cluster.publish_lines("scores", ["old"])
    if not IS_CONTROL:
        cluster.block_connections(PUBLISHER_GROUP_ID, get_relay_ports(5))
    cluster.publish_lines("scores", ["new"], group_id=PUBLISHER_GROUP_ID)
    cluster.unblock_all()
    time.sleep(5)
    # An account's concurrent subscriptions get different primaries.
    subscribers = [cluster.start_subscriber(url, "--latest").wait_for_start() for _ in range(5)]
    wait_until(lambda: all(subscriber.messages for subscriber in subscribers), 60, "a line at each subscriber")
    time.sleep(5)
    payloads = [subscriber.list_payloads() for subscriber in subscribers]
    return any(received[0] != "new" for received in payloads), "5 s after their start the subscribers had %s" % payloads

run_scenario(check_promise)
PYTHON
