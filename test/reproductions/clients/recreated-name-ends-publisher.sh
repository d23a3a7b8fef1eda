#!/usr/bin/env bash
# The bug is recreated-name-ends-publisher in journal/bugs. CONTROL=1 gives each stream a new name.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *
from delay import delay_connections

PUBLISHER_GROUP, ROUND_TRIP_S, STREAM_COUNT = 20001, 0.1, 5


def run_test():
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores/other")).wait_for_start()
    delay_connections(cluster, PUBLISHER_GROUP, ROUND_TRIP_S)
    publisher = Process(cluster, "publish", [BINARY, "publish", "scores/*", "--genesis", "devnet/genesis.json", "--publisher-key", "devnet/publisher.key"],
                        group_id=PUBLISHER_GROUP, stdin=subprocess.PIPE, bufsize=0)
    publisher.popen.stdin.write(b"scores/other 0-0\n")
    wait_until(lambda: subscriber.lines, 30, "arrival of the first line")
    for index in range(STREAM_COUNT):
        name = "scores/court-%d" % (index if IS_CONTROL else 0)
        cluster.run_command("stream", "create", name, "--pay-per-epoch", 5, "--funding", 1000)
        publisher.popen.stdin.write(b"%s 0-0\n" % name.encode())
        if publisher.wait_for_exit(4) is not None:
            return True, "the first line of stream %d has ended publish with exit code %d: %s" % (index + 1, publisher.popen.poll(), publisher.read_log().strip())
        cluster.run_command("stream", "close", name)
        time.sleep(3)
    return False, "publish has accepted the first lines of %d streams" % STREAM_COUNT


run_scenario(run_test)
EOF
