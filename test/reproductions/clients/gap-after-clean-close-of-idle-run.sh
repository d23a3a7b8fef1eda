#!/usr/bin/env bash
# Expects that the publisher after a clean Close continues without a gap. A publisher is killed, and its successor starts.
# A subscriber then starts. The successor exits with 0 before it has had a line, and a third publisher sends one.
# With CONTROL=1 the successor sends a line.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    url = cluster.create_stream("scores")
    observer, killed = cluster.start_subscriber(url).wait_for_start(), cluster.start_publisher("scores")
    killed.write_lines(["first"])
    wait_until(lambda: observer.messages, 20, "the first line")
    time.sleep(1)
    killed.stop(signal.SIGKILL)
    successor = cluster.start_publisher("scores")
    wait_until(observer.list_gaps, 20, "the gap of the crash")
    time.sleep(2)
    subscriber = cluster.start_subscriber(url).wait_for_start()
    successor.write_lines(["second"] if IS_CONTROL else [])
    if successor.close_input() != 0:
        raise SetupError("the successor failed: " + successor.read_log())
    cluster.publish_lines("scores", ["third"])
    wait_until(lambda: "third" in subscriber.list_payloads(), 20, "the third line")
    return bool(subscriber.list_gaps()), "the subscriber that started after the crash got %s and the gaps %s" % (subscriber.list_payloads(), subscriber.list_gaps())

run_scenario(check_promise)
PYTHON
