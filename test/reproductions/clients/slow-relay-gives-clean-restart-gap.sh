#!/usr/bin/env bash
# Expects that a clean restart of the publisher is no gap if every relay answers within 3 s. No process fails. The publisher's round trip to
# relay 5 takes 0.7 s, so that relay answers after 1.4 s, and accepts the claim after 2.1 s.
# With CONTROL=1 relay 5 cannot reach its peers.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *
from delay_proxy import delay_connections

PUBLISHER_GROUP_ID, RUN_COUNT = 33000, 8

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    subscribers = [cluster.start_subscriber(url).wait_for_start() for _ in range(5)]  # Each has another primary.
    delay_connections(cluster, PUBLISHER_GROUP_ID, 5, 0.7)
    if IS_CONTROL:
        cluster.block_connections(10005, get_relay_ports(1, 2, 3, 4))
    for index in range(RUN_COUNT):
        publisher = cluster.start_publisher("scores", group_id=PUBLISHER_GROUP_ID)
        publisher.write_lines(["line-%d" % index])
        time.sleep(4)
        if publisher.close_input() != 0:
            raise SetupError("publish failed: " + publisher.read_log())
    time.sleep(2)
    print(subscribers[0].read_log())
    gap_counts = [len(subscriber.list_gaps()) for subscriber in subscribers]
    return any(gap_counts), "%d clean runs gave the subscribers %s gaps and %s lines" % (RUN_COUNT, gap_counts, [len(subscriber.messages) for subscriber in subscribers])

run_scenario(check_promise)
PYTHON
