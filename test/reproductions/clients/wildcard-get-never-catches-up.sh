#!/usr/bin/env bash
# The bug is wildcard-get-never-catches-up in journal/bugs. CONTROL=1 requests the same stream by its name.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *

MESSAGE_COUNT, PAYLOAD_SIZE, CLIENT_BYTES_PER_S, DURATION_S = 20000, 1000, 1_000_000, 90


def run_test():
    cluster = Cluster(epoch="600s")
    cluster.create_stream("scores/1")
    vendor = cluster.start_publishing_gateway(0, "scores/*").wait_for_ready()
    customer = cluster.start_subscribing_gateway(1, cluster.run_command("stream", "url", "scores/*")).wait_for_ready().wait_for_subscriptions()
    path, payloads = "/streams/scores/1" if IS_CONTROL else "/streams/scores/*", []

    def handle_event(event):
        if event.kind == "message":
            payloads.append(event.data["payload"].split(" ")[0])
            if len(payloads) % 50 == 0:
                time.sleep(50 * PAYLOAD_SIZE / CLIENT_BYTES_PER_S)
    events = EventStream(customer.http_port, path, handler=handle_event)
    time.sleep(2)
    feed = NatsClient(vendor.nats_port)
    for index in range(MESSAGE_COUNT):  # The client keeps up with this rate.
        feed.publish_message("streamjury.in.scores.1", b"%d " % index + b"x" * PAYLOAD_SIZE)
        if index % 50 == 49:
            time.sleep(0.08)
    wait_until(lambda: len(payloads) == MESSAGE_COUNT, 30, "arrival of the live messages")
    events.close()
    vendor.post_message("scores/1", b"new")
    deadline, connection_count = time.time() + DURATION_S, 0
    while time.time() < deadline and "new" not in payloads[-1:]:  # EventSource reconnects in the same way.
        events, connection_count = EventStream(customer.http_port, path, events.last_event_id, handle_event), connection_count + 1
        wait_until(lambda: not events.reader.is_alive() or payloads[-1] == "new", deadline - time.time())
    return "new" not in payloads, "after one disconnection and %d reconnections the client has %d repeated messages; the new one arrived: %s" % (
        connection_count, len(payloads) - len(set(payloads)), "new" in payloads)


run_scenario(run_test)
EOF
