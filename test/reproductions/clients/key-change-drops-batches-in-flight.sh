#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when a key is replaced, on relays with a history_mib of 24. It reads a burst of 41 MB,
# the first 30 MB at full speed and then for 55 s at 20 kB/s. With CONTROL=1 the publisher key is not replaced.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" STREAMJURY_HISTORY_MIB=24 exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 4100

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(sponsor_flags=["--ticket-lifetime", "20s"])
    url = cluster.create_stream("scores")
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscriber = cluster.start_subscriber(url).wait_for_start()
    lines = ["%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT)]
    for index in range(0, 3000, 500):  # The kernel enlarges the socket buffers meanwhile.
        publisher.write_lines(lines[index:index + 500])
        time.sleep(0.5)
    wait_until(lambda: len(subscriber.messages) == 3000, 30, "the first 3000 lines")
    subscriber.byte_rate = 20000
    publisher.write_lines(lines[3000:])
    time.sleep(25)
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    if not IS_CONTROL:
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    time.sleep(30)
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line")
    log_message(subscriber.list_gaps())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
