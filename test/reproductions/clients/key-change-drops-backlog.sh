#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when a key is replaced. It reads a burst of 40 MB at 500 B/s for 100 s, and then at full speed.
# With CONTROL=1 the publisher key is not replaced.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 10000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    subscriber = cluster.start_subscriber(cluster.create_stream("scores"), byte_rate=500).wait_for_start()
    cluster.publish_lines("scores", ("%d %s" % (index, "x" * 4000) for index in range(LINE_COUNT)))
    if not IS_CONTROL:
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    time.sleep(100)  # The next grant is due within 70 s.
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line at the subscriber")
    print(subscriber.read_log())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
