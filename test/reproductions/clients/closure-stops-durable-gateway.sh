#!/usr/bin/env bash
# The bug is closure-stops-durable-gateway in journal/bugs. CONTROL=1 feeds the stream no further from a second before its closure.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *
from delay import delay_connections

ROUND_TRIP_S, MESSAGES_PER_S, CLOSURE_COUNT = float(os.environ.get("ROUND_TRIP_S", 0.05)), 100, 5


def run_test():
    cluster = Cluster(epoch="600s")
    urls = [cluster.create_stream("scores/%d" % index) for index in range(CLOSURE_COUNT)]
    delay_connections(cluster, 13000, ROUND_TRIP_S)
    gateway = cluster.start_publishing_gateway(0, "scores/*", "--jetstream-source", "feed").wait_for_ready()
    feed = NatsClient(gateway.nats_port)
    feed.call_jetstream("STREAM.CREATE.feed", {"name": "feed", "subjects": ["streamjury.in.>"]})
    time.sleep(4)
    for index, url in enumerate(urls):
        subscriber = Process(cluster, "subscribe", [BINARY, "subscribe", url, "--token-file", "devnet/token", "--json"])
        wait_until(lambda: "subscribed" in subscriber.read_log(), 30, "start of the subscriber")
        is_stopped = threading.Event()

        def write_messages():
            while not is_stopped.wait(1 / MESSAGES_PER_S) and feed.is_connected:
                feed.publish_message("streamjury.in.scores.%d" % index, b"0-0")
        start_thread(write_messages)
        wait_until(lambda: subscriber.read_log().count("payload") > 100, 30, "arrival of the messages")
        if IS_CONTROL:
            is_stopped.set()
            time.sleep(1)
        cluster.run_command("stream", "close", "scores/%d" % index)
        time.sleep(1)
        is_stopped.set()
        if gateway.wait_for_exit(5) is not None:
            subscriber.wait_for_exit(20)
            return True, "closure %d has ended the gateway with exit code %d: %s; the subscriber's gaps: %d" % (
                index + 1, gateway.popen.poll(), gateway.read_log().splitlines()[-1], subscriber.read_log().count("gap in the stream"))
    return False, "the gateway runs after %d closures" % CLOSURE_COUNT


run_scenario(run_test)
EOF
