#!/usr/bin/env bash
# The bug is last-values-precede-gateway-output in journal/bugs. CONTROL=1 waits for the gateway's own subscriptions before the request.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
import contextlib
from gateway_cluster import *
from delay import delay_connections

STREAM_COUNT, JOINED_COUNT, ROUND_TRIP_S = 600, 10, 0.05


def run_test():
    cluster = Cluster(epoch="600s")
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as output:
        output.write("name,pay_per_epoch,funding\n" + "".join("scores/%03d,5,1000\n" % index for index in range(STREAM_COUNT)))
    cluster.run_command("stream", "import", "streams.csv")
    vendor = cluster.start_publishing_gateway(0, "scores/*").wait_for_ready()
    names = ["%03d" % index for index in range(STREAM_COUNT // JOINED_COUNT - 1, STREAM_COUNT, STREAM_COUNT // JOINED_COUNT)]
    for name in names:
        vendor.post_message("scores/" + name, b"0")
    feed = NatsClient(vendor.nats_port)

    def write_messages():
        with contextlib.suppress(OSError):  # The gateway stops first.
            for counter in range(1, 100000):
                for name in names:
                    feed.publish_message("streamjury.in.scores." + name, b"%d" % counter)
                time.sleep(0.1)
    start_thread(write_messages)
    delay_connections(cluster, 13001, ROUND_TRIP_S)
    customer = cluster.start_subscribing_gateway(1, cluster.run_command("stream", "url", "scores/*")).wait_for_ready()
    if IS_CONTROL:
        customer.wait_for_subscriptions(STREAM_COUNT)
    client = NatsClient(customer.nats_port)
    live = {name: client.subscribe("streamjury.out.scores.%s.>" % name) for name in names}
    replies = {name: client.start_request("streamjury.latest.scores." + name) for name in names}
    last_values = {name: int(replies[name].get(timeout=40).payload) for name in names}
    wait_until(lambda: all(live.values()), 90, "live messages of each stream")
    if any(not message.subject.endswith("._") for messages in live.values() for message in messages):
        raise SetupError("the output has a gap or an error")
    missed_counts = [max(int(live[name][0].payload) - last_values[name] - 1, 0) for name in names]
    return any(missed_counts), "messages between the last value and the first live one, for each stream, with no gap or error: %s" % missed_counts


run_scenario(run_test)
EOF
