#!/usr/bin/env bash
# The bug is restarted-relays-give-latest-a-gap in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *


def run_test():
    cluster = Cluster()
    url = cluster.create_stream("scores")
    cluster.publish_messages("scores", [retain_value("goals", "1-0")])
    for relay_id in cluster.relays:
        cluster.restart_relay(relay_id)
    if not IS_CONTROL:
        cluster.relays[1].stop()
    subscriber = cluster.start_subscriber(url, "--latest", "--count", 1)
    exit_code = subscriber.wait_for_exit(30)
    return exit_code != 0, "subscribe --latest printed %s; exit code %s; gaps %s" % (subscriber.list_payloads(), exit_code, subscriber.list_gaps())


run_scenario(run_test)
EOF
