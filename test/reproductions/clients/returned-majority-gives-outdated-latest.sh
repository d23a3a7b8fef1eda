#!/usr/bin/env bash
# Expects that `subscribe --latest` starts with the latest line. Three of five relays were in maintenance when it was confirmed, and have
# returned. One subscriber in ten asks only those three, so the script uses 30 streams. With CONTROL=1 two relays were in maintenance.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def set_maintenance(cluster: Cluster, action: str, expected_count: int, names: list[str]) -> None:
    def count_relays(name: str) -> int:
        return sum(bool(position.get("relay_id")) for position in json.loads(cluster.run_command("stream", "show", name, "--json"))["positions"])
    for relay_id in (1, 2) if IS_CONTROL else (1, 2, 3):
        cluster.run_command("relay", "maintenance", action, "--relay-id", relay_id, "--owner-key", "devnet/owner.key")
    wait_until(lambda: time.sleep(0.5) or all(count_relays(name) == expected_count for name in names), 90, "%d relays on each stream" % expected_count)
    time.sleep(10)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="60s")
    urls = {"scores-%d" % index: cluster.create_stream("scores-%d" % index, "--relay-count", 5) for index in range(30)}
    for name in urls:
        cluster.publish_lines(name, ["old"])
    set_maintenance(cluster, "start", 3 if IS_CONTROL else 2, list(urls))
    for name in urls:
        cluster.publish_lines(name, ["latest"])
    set_maintenance(cluster, "end", 5, list(urls))
    payloads = []
    for url in urls.values():
        for subscriber in [cluster.start_subscriber(url, "--latest", "--count", "1") for _ in range(4)]:
            wait_until(lambda: subscriber.messages, 30, "a line at the subscriber")
            payloads += subscriber.list_payloads()
    return "old" in payloads, "%d of %d subscribers printed the outdated line" % (payloads.count("old"), len(payloads))

run_scenario(check_promise)
PYTHON
