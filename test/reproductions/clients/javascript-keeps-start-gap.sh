#!/usr/bin/env bash
# The bug is javascript-keeps-start-gap in journal/bugs. CONTROL=1 keeps the successor running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *


def run_test():
    cluster = Cluster()
    url = cluster.create_stream("quotes", "--max-offline", "5s")
    crashed = cluster.start_publisher("quotes", "--data-directory", "first")
    crashed.confirm_messages(["first"])
    crashed.stop(signal.SIGKILL)
    successor = cluster.start_publisher("quotes", "--data-directory", "second")
    successor.confirm_messages(["second"])
    if not IS_CONTROL:
        successor.close_input()
        cluster.run_command("stream", "declare-dead", "quotes")
    wait_until(lambda: not cluster.read_last_values(url).list_gaps(), 180, "a Go subscription without a gap")
    reader = cluster.start_node("read_slowly.mjs", BROWSER_URL, "devnet/token", "quotes", 1000)
    wait_until(lambda: reader.lines, 40, "start of the subscriber")
    has_gap = wait_until(lambda: any(event["kind"] == "gap" for event in reader.lines), 10)
    return has_gap, "a Go subscription begins without a gap, and one in JavaScript has %s" % [event["kind"] for event in reader.lines]


run_scenario(run_test)
EOF
