#!/usr/bin/env bash
# Expects that a subscription without --after or --latest starts at the next message. One `publish` sends five lines and exits.
# Four of five relays restart, ten subscribers of each of two streams start, and another `publish` sends one line. CONTROL=1 leaves out the restarts.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    urls = {name: cluster.create_stream(name) for name in ("orders", "scores")}
    for name in urls:
        cluster.publish_lines(name, ["old-%d" % index for index in range(5)])
    time.sleep(15)
    for relay_id in () if IS_CONTROL else (1, 2, 3, 4):
        cluster.restart_relay(relay_id)
    # An account's concurrent subscriptions get different primaries.
    subscribers = [cluster.start_subscriber(url).wait_for_start() for url in urls.values() for _ in range(10)]
    time.sleep(2)
    for name in urls:
        cluster.publish_lines(name, ["new"])
    wait_until(lambda: all("new" in subscriber.list_payloads() for subscriber in subscribers), 40, "the new line")
    replays = [subscriber.list_payloads() for subscriber in subscribers if subscriber.list_payloads() != ["new"]]
    return bool(replays), "%d of %d subscribers got lines from 15 s before their start: %s" % (len(replays), len(subscribers), replays[:1])

run_scenario(check_promise)
PYTHON
