#!/usr/bin/env bash
# The bug is full-replay-store-stops-output in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *


def run_test():
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("quotes")
    data_directory = cluster.mount_data_directory(1, "-t", "tmpfs", "-o", "size=%dm" % (200 if IS_CONTROL else 40), "tmpfs")
    vendor = cluster.start_publishing_gateway(0, "quotes").wait_for_ready()
    customer = cluster.start_subscribing_gateway(1, url, "--jetstream-retention", "24h").wait_for_ready().wait_for_subscriptions()
    messages = NatsClient(customer.nats_port).subscribe("streamjury.out.>")
    sequences = [vendor.post_message("quotes", b"x" * 16000) for _ in range(2200)]
    list_received = lambda: [int(message.headers["Streamjury-Sequence"]) for message in list(messages) if "Streamjury-Sequence" in message.headers]
    wait_until(lambda: sequences[-1] in list_received(), 30)
    received = list_received()
    missing_count, repeat_count = len(set(sequences) - set(received)), len(received) - len(set(received))
    return missing_count + repeat_count > 0, "a connected NATS client lacks %d of %d messages, and has %d repeats and %d other events; %d MiB are free; /readyz is %d" % (
        missing_count, len(sequences), repeat_count, len(messages) - len(received), shutil.disk_usage(data_directory).free >> 20,
        send_request(customer.monitor_port, "GET", "/readyz")[0])


run_scenario(run_test)
EOF
