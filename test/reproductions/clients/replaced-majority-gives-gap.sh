#!/usr/bin/env bash
# Expects that a subscriber has no gap while one relay of the stream is reachable. Three of five relays crash, and the ledger replaces them,
# while one publisher keeps running. With CONTROL=1 two relays crash.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def list_relay_ids(cluster: Cluster) -> list[int]:
    positions = json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]
    return [position["relay_id"] for position in positions if position.get("relay_id")]

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=8)
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    publisher = cluster.start_publisher("scores")
    publisher.write_lines(["first"])
    wait_until(lambda: subscriber.messages, 30, "the first line at the subscriber")
    crashed_ids = set(list_relay_ids(cluster)[:2 if IS_CONTROL else 3])
    for relay_id in crashed_ids:
        cluster.relays[relay_id].stop(signal.SIGKILL)
    wait_until(lambda: time.sleep(1) or crashed_ids.isdisjoint(list_relay_ids(cluster)), 90, "replacement of the crashed relays")
    time.sleep(10)
    publisher.write_lines(["last"])
    wait_until(lambda: "last" in subscriber.list_payloads(), 30, "the last line at the subscriber")
    return bool(subscriber.list_gaps()), "the subscriber received %s, and reported the gaps %s" % (subscriber.list_payloads(), subscriber.list_gaps())

run_scenario(check_promise)
PYTHON
