#!/usr/bin/env bash
# Expects that a slow reader keeps a backlog of two runs when its primary starts maintenance and keeps running, and a key is replaced at the same time.
# Two publish commands send 9 and 51 MB with the first key. With CONTROL=1 the publisher key is not replaced.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT, FIRST_RUN_LINE_COUNT = 6000, 900

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6, sponsor_flags=["--ticket-lifetime", "20s"])
    url = cluster.create_stream("scores")
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscriber = cluster.start_subscriber(url, byte_rate=50000).wait_for_start()
    lines = ["%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT)]
    publisher.write_lines(lines[:FIRST_RUN_LINE_COUNT])
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    cluster.publish_lines("scores", lines[FIRST_RUN_LINE_COUNT:])
    time.sleep(17)  # The relays without a reader now evict the start of the burst.
    cluster.run_command("relay", "maintenance", "start", "--relay-id", subscriber.messages[0].relay_id, "--owner-key", "devnet/owner.key")
    if not IS_CONTROL:
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    time.sleep(20)
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line")
    log_message(subscriber.list_gaps())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
