#!/usr/bin/env bash
# Values are confirmed at relays 1 to 3, and the publisher crashes. Relay 1 restarts while relays 2 and 3 are cut off. A successor starts,
# and exits without a message. Expects that the next one puts back no replaced value. CONTROL=1 leaves the idle successor out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

STREAM_COUNT, PUBLISHER_GROUP = 10, 20001


def run_test():
    cluster = Cluster(epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    url = [cluster.create_stream(name) for name in names][0].replace(names[0], "scores/*")
    cluster.publish_messages("scores/*", [retain_value("score", "old", stream=name) for name in names])
    cluster.block_connections(PUBLISHER_GROUP, get_relay_ports(4, 5), "reject")
    publisher = cluster.start_publisher("scores/*", "--data-directory", "state", group_id=PUBLISHER_GROUP)
    publisher.confirm_messages([retain_value("score", "new", stream=name) for name in names])
    publisher.stop(signal.SIGKILL)
    cluster.unblock_all()
    cluster.run_nft("add rule inet faults rules tcp dport { %s } reject with tcp reset" % ", ".join(map(str, get_relay_ports(2, 3))))
    cluster.restart_relay(1)
    if not IS_CONTROL:
        idle = cluster.start_publisher("scores/*", "--data-directory", "state")
        time.sleep(10)  # Its runs start.
        idle.close_input()
    successor = cluster.publish_messages("scores/*", [dict(stream=name, payload="next") for name in names], "--data-directory", "state")
    cluster.unblock_all()
    time.sleep(5)
    subscriber = cluster.start_subscriber(url, "--latest").wait_for_start(STREAM_COUNT)
    list_payloads = subscriber.list_payloads
    wait_until(lambda: list_payloads().count("new") == STREAM_COUNT, 10)
    return "old" in list_payloads(), "--latest has the confirmed value of %d of %d streams, %d replaced values and %d gaps; the successor logged %d warnings about values" % (
        list_payloads().count("new"), STREAM_COUNT, list_payloads().count("old"), len(subscriber.list_gaps()), successor.read_log().count("retained values"))


run_scenario(run_test)
EOF
