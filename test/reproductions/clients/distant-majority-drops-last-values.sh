#!/usr/bin/env bash
# The bug is distant-majority-drops-last-values in journal/bugs. CONTROL=1 gives all five relays the same round trip.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *
from delay import delay_connections

PUBLISHER_GROUP, ROUND_TRIP_S, VALUE_COUNT = 20001, float(os.environ.get("ROUND_TRIP_S", 0.6)), 5


def run_test():
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("quotes")
    delay_connections(cluster, PUBLISHER_GROUP, ROUND_TRIP_S, get_relay_ports(*range(1 if IS_CONTROL else 3, 6)))
    publisher = cluster.start_publisher("quotes", "--data-directory", "state", group_id=PUBLISHER_GROUP)
    publisher.confirm_messages([retain_value("eq.%d" % index, "1.00") for index in range(VALUE_COUNT)])
    publisher.stop(signal.SIGKILL)
    time.sleep(3)
    successor = cluster.publish_messages("quotes", ["next"], "--data-directory", "state", group_id=PUBLISHER_GROUP)
    subscriber = cluster.read_last_values(url, expected_count=VALUE_COUNT + 1)
    value_count = subscriber.list_payloads().count("1.00")
    return value_count < VALUE_COUNT, "--latest has %d of %d retained values and %d gaps; the successor logged: %s" % (
        value_count, VALUE_COUNT, len(subscriber.list_gaps()), successor.read_log().strip())


run_scenario(run_test)
EOF
