#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when it reaches a new publisher key's first batch while the issuer is down for 16 s.
# The first key publishes 7 MB and the next 53 MB. With CONTROL=1 the issuer keeps running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT, FIRST_KEY_LINE_COUNT = 6000, 700

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="2m")  # No ticket is due for renewal during the run.
    url = cluster.create_stream("scores")
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    first_subscriber = cluster.start_subscriber(url, "--count", "1").wait_for_start()
    lines = ["%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT)]
    publisher.write_lines(lines[:1])
    wait_until(lambda: first_subscriber.messages, 30, "the first line")
    # With --after, as after any renewal, the ticket has no batch limit that would stop the feed.
    subscriber = cluster.start_subscriber(url, "--after", str(first_subscriber.messages[0].sequence), byte_rate=100000).wait_for_start()
    publisher.write_lines(lines[1:FIRST_KEY_LINE_COUNT])
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    cluster.publish_lines("scores", lines[FIRST_KEY_LINE_COUNT:], key="next-publisher.key")
    wait_until(lambda: len(subscriber.messages) > 220, 60, "220 lines")  # The subscriber's queue holds about 420 more.
    if not IS_CONTROL:
        cluster.sponsor.stop()
    time.sleep(16)
    if not IS_CONTROL:
        cluster.start_sponsor()
    time.sleep(25)
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line")
    log_message(subscriber.list_gaps())
    line_count = 1 + len(subscriber.messages)
    return line_count < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (line_count, LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
