#!/bin/bash
# Expects a relay with bandwidth_mbit = 2 to send less than twice that, 100 s after 24 subscriptions of 0.64 Mbit/s have begun.
# CONTROL=1 starts them with --after, so that they show no limited ticket.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LIMIT_MBIT, SUBSCRIBER_COUNT, MESSAGES_PER_S, PAYLOAD_BYTES, DELAY_S, MEASUREMENT_S = 2, 24, 5, 16000, 100, 20

def run() -> tuple[bool, str]:
    os.environ["STREAMJURY_BANDWIDTH_MBIT"] = str(LIMIT_MBIT)
    cluster = Cluster(epoch="10m")
    url = cluster.create_stream("frames", "--relay-count", 1)
    publisher = cluster.start_publisher("frames")

    def publish_messages() -> None:
        while publisher.is_running():
            publisher.write_lines(["frame " + "x" * PAYLOAD_BYTES])
            time.sleep(1 / MESSAGES_PER_S)

    threading.Thread(target=publish_messages, daemon=True).start()
    first = cluster.start_subscriber(url, "--count", "1")
    wait_until(lambda: first.messages, 30, "the first message")
    flags = ["--after", str(first.messages[0].sequence)] if IS_CONTROL else []
    subscribers = [cluster.start_subscriber(url, *flags) for _ in range(SUBSCRIBER_COUNT)]
    time.sleep(DELAY_S)
    initial_count = sum(len(subscriber.messages) for subscriber in subscribers)
    time.sleep(MEASUREMENT_S)
    delivery_count = sum(len(subscriber.messages) for subscriber in subscribers) - initial_count
    if delivery_count == 0:
        raise SetupError("no delivery within %d s" % MEASUREMENT_S)
    sent_mbit = delivery_count * PAYLOAD_BYTES * 8 / MEASUREMENT_S / 1e6
    return sent_mbit > 2 * LIMIT_MBIT, "a relay with bandwidth_mbit = %d sent %.1f Mbit/s" % (LIMIT_MBIT, sent_mbit)

run_scenario(run)
PYTHON
