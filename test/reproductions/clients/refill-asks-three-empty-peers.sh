#!/usr/bin/env bash
# The first values of streams with seven relays are confirmed at relays 1 to 4, and the publisher closes. Those relays restart one by one.
# Expects every value. CONTROL=1 lets the publisher reach all relays.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

STREAM_COUNT, PUBLISHER_GROUP = int(os.environ.get("STREAM_COUNT", 500)), 20001


def run_test():
    cluster = Cluster(relay_count=7, epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as table:
        table.write("name,pay_per_epoch,funding,relay_count\n" + "".join("%s,700,10000,7\n" % name for name in names))
    cluster.run_command("stream", "import", "streams.csv", "--timeout", "100s")
    url = cluster.run_command("stream", "url", names[0]).replace(names[0], "scores/*")
    time.sleep(20)  # Each relay has asked its peers for the new streams.
    if not IS_CONTROL:
        cluster.block_connections(PUBLISHER_GROUP, get_relay_ports(5, 6, 7), "reject")
    cluster.publish_messages("scores/*", [retain_value("score", "1-0", stream=name) for name in names], group_id=PUBLISHER_GROUP)
    cluster.unblock_all()
    count_descriptors = lambda: [len(os.listdir("/proc/%d/fd" % relay.popen.pid)) for relay in cluster.relays.values()]
    log_message("descriptors", count_descriptors())
    for relay_id in (1, 2, 3, 4):
        cluster.restart_relay(relay_id)
        time.sleep(2)
        log_message("descriptors", count_descriptors())
    subscriber = cluster.start_subscriber(url, "--latest").wait_for_start(STREAM_COUNT)
    wait_until(lambda: len(subscriber.lines) == STREAM_COUNT, 40)
    return len(subscriber.lines) < STREAM_COUNT, "--latest has the confirmed value of %d of %d streams, and %d gaps" % (len(subscriber.lines), STREAM_COUNT, len(subscriber.list_gaps()))


run_scenario(run_test)
EOF
