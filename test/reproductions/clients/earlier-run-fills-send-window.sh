#!/usr/bin/env bash
# Expects that a publisher confirms a line after a restart of all its relays. It has started while three of five relays were down,
# and so has 2 MiB of confirmed messages in its first run. With CONTROL=1 that run has 0.5 MiB.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    for relay_id in (1, 2, 3):
        cluster.relays[relay_id].stop()
    publisher = cluster.start_publisher("scores", "--timeout", "30s")
    line_count = 50 if IS_CONTROL else 200
    publisher.write_lines("line-%d %s" % (index, "x" * 10000) for index in range(line_count))
    wait_until(lambda: len(subscriber.messages) == line_count, 60, "the first run's lines at the subscriber")
    for relay_id in (1, 2, 3):
        cluster.restart_relay(relay_id)
    time.sleep(10)
    publisher.write_lines(["second-run"])
    wait_until(lambda: "second-run" in subscriber.list_payloads(), 60, "the second run's line at the subscriber")
    for relay in cluster.relays.values():
        relay.stop()
    for relay_id in cluster.relays:
        cluster.restart_relay(relay_id)
    publisher.write_lines(["last"])
    is_delivered = wait_until(lambda: "last" in subscriber.list_payloads(), 40)
    exit_code = publisher.close_input(90)
    return exit_code != 0 or not is_delivered, "the last line %s in 40 s, and publish exited with %s: %s" % (
        "arrived" if is_delivered else "did not arrive", exit_code, publisher.read_log().splitlines()[-1])

run_scenario(check_promise)
PYTHON
