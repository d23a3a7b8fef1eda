#!/usr/bin/env bash
# Expects that a subscriber of a closed stream gets every confirmed line, a gap or a denial. It reads slowly, and its token expires after it has
# learned of the closure. With CONTROL=1 the token outlasts the backlog.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT, DENIAL_EXIT_CODE = 10000, 3

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    url = cluster.create_stream("scores")
    with open(os.path.join(cluster.directory, "devnet/token"), "w") as token_file:
        token_file.write(cluster.run_command("sponsor", "token", "alice", "scores", "--lifetime", "1h" if IS_CONTROL else "30s"))
    subscriber = cluster.start_subscriber(url, byte_rate=100_000).wait_for_start()
    cluster.publish_lines("scores", ("%d %s" % (index, "x" * 1000) for index in range(LINE_COUNT)))
    cluster.run_command("stream", "close", "scores")
    time.sleep(40)
    subscriber.byte_rate = None
    wait_until(lambda: not subscriber.is_running(), 90, "exit of the subscriber")
    time.sleep(1)
    print(subscriber.read_log())
    exit_code, gaps = subscriber.popen.poll(), subscriber.list_gaps()
    has_fault = len(subscriber.messages) < LINE_COUNT and not gaps and exit_code != DENIAL_EXIT_CODE
    return has_fault, "%d of %d confirmed lines, %d gaps, exit code %d" % (len(subscriber.messages), LINE_COUNT, len(gaps), exit_code)

run_scenario(check_promise)
PYTHON
