#!/usr/bin/env bash
# Expects no gap when a stream closes under a busy publisher, long after its relay count fell from 7 to 5. No process has a fault.
# With CONTROL=1 the publisher pauses for one heartbeat after the fall.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=7, epoch="10s")
    url = cluster.create_stream("scores", "--relay-count", 7)
    publisher, lines = cluster.start_publisher("scores"), []
    subscriber = cluster.start_subscriber(url).wait_for_start()
    def publish_for(duration_s: float) -> None:
        for _ in range(int(10 * duration_s)):
            lines.append("line-%d" % len(lines))
            publisher.write_lines(lines[-1:])
            time.sleep(0.1)
    publish_for(1)
    cluster.run_command("stream", "update", "scores", "--relay-count", 5)
    publish_for(15)
    time.sleep(4 * IS_CONTROL)
    publish_for(10)
    wait_until(lambda: subscriber.list_payloads() == lines, 10, "every line at the subscriber")
    earlier_gap_count = len(subscriber.list_gaps())
    publish_for(1)
    cluster.run_command("stream", "close", "scores")
    exit_code, gaps = subscriber.wait_for_exit(30), subscriber.list_gaps()[earlier_gap_count:]
    return bool(gaps), "the subscriber printed %d of %d lines and exited with %s; gaps at the closure: %s" % (len(subscriber.messages), len(lines), exit_code, gaps)

run_scenario(check_promise)
PYTHON
