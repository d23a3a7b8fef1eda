#!/usr/bin/env bash
# A subscribing gateway's replay takes half of its disk, and another file then takes a third. The gateway restarts with one message to
# catch up on. Expects that it discards the oldest messages of the replay, and continues. CONTROL=1 leaves the other file out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *


def run_test():
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("quotes")
    data_directory = cluster.mount_data_directory(1, "-t", "tmpfs", "-o", "size=60m", "tmpfs")
    vendor = cluster.start_publishing_gateway(0, "quotes").wait_for_ready()
    start_customer = lambda: cluster.start_subscribing_gateway(1, url, "--jetstream-retention", "24h").wait_for_ready()
    customer = start_customer().wait_for_subscriptions()
    for _ in range(1950):
        vendor.post_message("quotes", b"x" * 16000)
    time.sleep(3)
    read_state = lambda: NatsClient(customer.nats_port).call_jetstream("STREAM.INFO.streamjury")["state"]
    if not IS_CONTROL:
        with open(os.path.join(data_directory, "other-file"), "wb") as other_file:
            other_file.write(bytes(21 << 20))
    customer.stop()
    vendor.post_message("quotes", b"during the restart")
    customer = start_customer()
    messages = NatsClient(customer.nats_port).subscribe("streamjury.out.>")
    time.sleep(5)
    vendor.post_message("quotes", b"after the restart")
    has_stored = wait_until(lambda: time.sleep(1) or read_state()["last_seq"] >= 1952, 90)
    payloads = [message.payload for message in list(messages)]
    return not has_stored, "the replay has stored %d of 2 messages since the restart; a live client has %d copies of the first and %d of the second; %d MiB are free; /readyz is %d" % (
        read_state()["last_seq"] - 1950, payloads.count(b"during the restart"), payloads.count(b"after the restart"),
        shutil.disk_usage(data_directory).free >> 20, send_request(customer.monitor_port, "GET", "/readyz")[0])


run_scenario(run_test)
EOF
