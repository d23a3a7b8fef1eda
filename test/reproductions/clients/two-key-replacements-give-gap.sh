#!/usr/bin/env bash
# Expects no gap between two clean publish commands, when the publisher key is replaced twice between them. No process has a fault.
# With CONTROL=1 the key is replaced once.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    early_subscriber = cluster.start_subscriber(url).wait_for_start()
    cluster.publish_lines("scores", ["first"])
    wait_until(lambda: early_subscriber.messages, 10, "the first line at the subscriber")
    for key_path in ["second.key", "third.key"][IS_CONTROL:]:
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", key_path))
        time.sleep(1)
    subscribers = [early_subscriber, cluster.start_subscriber(url).wait_for_start()]
    cluster.publish_lines("scores", ["next"], key=key_path)
    wait_until(lambda: all("next" in subscriber.list_payloads() for subscriber in subscribers), 60, "the next line at both subscribers")
    return any(subscriber.list_gaps() for subscriber in subscribers), "; ".join(
        "the %s subscriber printed %s, with %d gaps" % (name, subscriber.list_payloads(), len(subscriber.list_gaps())) for name, subscriber in zip(["early", "late"], subscribers))

run_scenario(check_promise)
PYTHON
