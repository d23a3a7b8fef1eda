#!/usr/bin/env bash
# The bug is refill-copies-outdated-peer in journal/bugs. CONTROL=1 lets the publisher reach all relays.
# CRASH=1 kills the publisher, and runs a successor after the restarts.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

STREAM_COUNT, PUBLISHER_GROUP = 30, 20001
IS_CRASH = os.environ.get("CRASH") == "1"


def run_test():
    cluster = Cluster(epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    url = [cluster.create_stream(name) for name in names][0].replace(names[0], "scores/*")
    cluster.publish_messages("scores/*", [retain_value("score", "old", stream=name) for name in names])
    if not IS_CONTROL:
        cluster.block_connections(PUBLISHER_GROUP, get_relay_ports(4, 5), "reject")
    publisher = cluster.start_publisher("scores/*", "--data-directory", "state", group_id=PUBLISHER_GROUP)
    publisher.confirm_messages([retain_value("score", "new", stream=name) for name in names])
    publisher.stop(signal.SIGKILL if IS_CRASH else signal.SIGTERM)
    cluster.unblock_all()
    for relay_id in (1, 2, 3):
        cluster.restart_relay(relay_id)
    if IS_CRASH:
        cluster.publish_messages("scores/*", [dict(stream=name, payload="next") for name in names], "--data-directory", "state")
    subscriber = cluster.start_subscriber(url, "--latest").wait_for_start(STREAM_COUNT)
    count_values = lambda: subscriber.list_payloads().count("new")
    wait_until(lambda: count_values() == STREAM_COUNT, 20)
    return count_values() < STREAM_COUNT, "--latest has the confirmed value of %d of %d streams, %d replaced values and %d gaps" % (
        count_values(), STREAM_COUNT, subscriber.list_payloads().count("old"), len(subscriber.list_gaps()))


run_scenario(run_test)
EOF
