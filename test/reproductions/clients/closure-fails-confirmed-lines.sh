#!/usr/bin/env bash
# The bug is closure-fails-confirmed-lines in journal/bugs. CONTROL=1 leaves the closure out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

LINE_COUNT = 3000


def run_test():
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores/1")).wait_for_start()
    publisher = Process(cluster, "publish", [BINARY, "publish", "scores/*", "--genesis", "devnet/genesis.json", "--publisher-key", "devnet/publisher.key", "--json"],
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    publisher.popen.stdin.write(b'{"stream": "scores/1", "payload": "0-0"}\n' * LINE_COUNT)
    wait_until(lambda: len(subscriber.lines) == LINE_COUNT, 60, "arrival of all lines")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_command("stream", "close", "scores/1")
    time.sleep(3)
    output, _ = publisher.popen.communicate(timeout=60)  # The results exceed the pipe's buffer, and are first read here.
    errors = [line["error"] for line in map(json.loads, output.splitlines()) if "error" in line]
    return bool(errors), "all %d lines were delivered 3 s before the closure; %d have an error, and the exit code is %d: %s" % (
        LINE_COUNT, len(errors), publisher.popen.poll(), errors[:1])


run_scenario(run_test)
EOF
