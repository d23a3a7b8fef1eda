#!/usr/bin/env bash
# The bug is wildcard-name-crashes-gateway in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *


def run_test():
    cluster = Cluster(epoch="600s")
    cluster.run_command("key", "generate", "vendor.key")  # The key has no stream yet.
    gateway = cluster.start_publishing_gateway(0, "scores/*", key="vendor.key").wait_for_ready()
    client = NatsClient(gateway.nats_port)
    errors = client.subscribe("streamjury.errors")
    client.publish_message("streamjury.in.scores." + ("1" if IS_CONTROL else "*"), b"0-0")
    wait_until(lambda: errors or not gateway.is_running(), 20, "an error report or the gateway's exit")
    if gateway.is_running():
        return False, "the gateway runs, and has reported " + errors[0].payload.decode()
    return True, "one bad message has ended the gateway: " + " ".join(line for line in gateway.read_log().splitlines() if line.startswith("panic"))


run_scenario(run_test)
EOF
