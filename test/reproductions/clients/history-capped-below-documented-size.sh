#!/usr/bin/env bash
# Expects that relays retain 15 MB of their only stream for 5 minutes: the documented limit is 8 MiB plus a sixteenth of the
# free history, which is 23 MiB by default. A subscriber resumes with --after 40 s later. CONTROL=1 publishes 7 MB.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 700 if IS_CONTROL else 1500

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    url = cluster.create_stream("scores")
    first = cluster.start_subscriber(url, "--count", "1").wait_for_start()
    cluster.publish_lines("scores", ["line-%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT)])
    wait_until(lambda: first.messages, 20, "the first line")
    time.sleep(40)
    resumed = cluster.start_subscriber(url, "--after", str(first.messages[0].sequence)).wait_for_start()
    wait_until(lambda: resumed.list_payloads()[-1:] == ["line-%d" % (LINE_COUNT - 1)], 40, "the last line")
    print(resumed.read_log())
    return len(resumed.messages) < LINE_COUNT - 1, "the resumed subscriber got %d of %d confirmed lines" % (len(resumed.messages), LINE_COUNT - 1)

run_scenario(check_promise)
PYTHON
