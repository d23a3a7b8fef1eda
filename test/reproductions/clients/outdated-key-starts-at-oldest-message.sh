#!/usr/bin/env bash
# Expects that `subscribe --latest` starts with the latest line, and `subscribe` with the next one. The issuer loses the ledger before a
# replacement of the publisher key, and reaches it again after their start. With CONTROL=1 the key is not replaced.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS = range(7404, 7410)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    url, key_path = cluster.create_stream("scores", "--relay-count", 5), "devnet/publisher.key"
    cluster.publish_lines("scores", ["old-1", "old-2"])
    cluster.block_connections(cluster.sponsor.group_id, LEDGER_PORTS)
    if not IS_CONTROL:
        key_path = "next.key"
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", key_path))
    cluster.publish_lines("scores", ["old-3", "latest"], key=key_path)
    latest_subscriber, subscriber = cluster.start_subscriber(url, "--latest", "--count", "1"), cluster.start_subscriber(url)
    time.sleep(10)
    cluster.unblock_all()
    subscriber.wait_for_start()
    wait_until(lambda: latest_subscriber.messages, 90, "a line at the subscriber with --latest")
    cluster.publish_lines("scores", ["next"], key=key_path)
    wait_until(lambda: "next" in subscriber.list_payloads(), 90, "the next line at the other subscriber")
    return latest_subscriber.list_payloads() != ["latest"] or subscriber.list_payloads() != ["next"], "--latest printed %s and exited with %s; the other subscriber printed %s, with the gaps %s" % (
        latest_subscriber.list_payloads(), latest_subscriber.wait_for_exit(10), subscriber.list_payloads(), subscriber.list_gaps())

run_scenario(check_promise)
PYTHON
