#!/usr/bin/env bash
# Expects that a resumed subscriber gets a confirmed line or a gap. It resumes after a line of the replaced publisher key, whose run the
# current key has revoked since. With CONTROL=1 the replaced key's run precedes that of the current key.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS, REPLACED_GROUP_ID, LINE_COUNT = range(7404, 7410), 30000, 40

def start_current_publisher(cluster: Cluster) -> Publisher:
    publisher = cluster.start_publisher("scores", key="next.key")
    time.sleep(12)
    return publisher

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    def publish_with_replaced_key(line: str) -> None:
        replaced = cluster.start_publisher("scores", "--data-directory", "publisher", group_id=REPLACED_GROUP_ID)
        replaced.write_lines([line])
        if replaced.close_input() != 0:
            raise SetupError(replaced.read_log())
    publish_with_replaced_key("first")
    for group_id in (10001, 10002, 10003, cluster.sponsor.group_id, REPLACED_GROUP_ID):
        cluster.block_connections(group_id, LEDGER_PORTS)
    cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next.key"))
    if IS_CONTROL:
        publish_with_replaced_key("replaced")
    publisher = start_current_publisher(cluster)
    if not IS_CONTROL:
        publish_with_replaced_key("replaced")
    consumer = cluster.start_subscriber(url, "--latest", "--count", "1")
    if consumer.wait_for_exit(60) != 0 or not wait_until(lambda: consumer.list_payloads() == ["replaced"], 5):
        raise SetupError("the consumer printed %s: %s" % (consumer.list_payloads(), consumer.read_log()))
    cluster.unblock_all()
    time.sleep(30)
    resumed = cluster.start_subscriber(url, "--after", str(consumer.messages[0].sequence)).wait_for_start()
    for index in range(LINE_COUNT):
        publisher.write_lines(["confirmed-%d" % index])
        time.sleep(1)
    if publisher.close_input() != 0:
        raise SetupError(publisher.read_log())
    wait_until(lambda: resumed.messages, 10)
    return not resumed.messages and not resumed.list_gaps(), "of %d confirmed lines the resumed subscriber printed %d, and reported the gaps %s" % (
        LINE_COUNT, len(resumed.messages), resumed.list_gaps())

run_scenario(check_promise)
PYTHON
