#!/usr/bin/env bash
# The bug is reopened-stream-confirms-lost-line in journal/bugs. CONTROL=1 leaves the closure out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *
from restore import restore_backup, save_backup

PUBLISHER_GROUP = 20001


def run_test():
    cluster = Cluster(epoch="600s")
    cluster.create_stream("scores/1")
    url = cluster.create_stream("scores/2")
    publisher = cluster.start_publisher("scores/*", group_id=PUBLISHER_GROUP)
    first_sequence = publisher.confirm_messages([{"stream": "scores/2", "payload": "first"}, {"stream": "scores/1", "payload": "first"}])[0]
    save_backup(cluster)
    cluster.block_connections(PUBLISHER_GROUP, get_relay_ports(*cluster.relays))
    publisher.write_messages([{"stream": "scores/1", "payload": "pending"}, {"stream": "scores/2", "payload": "pending"}])
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_command("stream", "close", "scores/2")
    time.sleep(12)
    restore_backup(cluster)
    wait_until(lambda: "restored from a backup" in publisher.read_log(), 60, "the publisher's notice of the restore")
    time.sleep(5)
    cluster.unblock_all()
    publisher.write_messages([{"stream": "scores/2", "payload": "last"}])
    wait_until(lambda: len(publisher.lines) == 5, 60, "results of the publisher")
    subscriber = cluster.start_subscriber(url, "--after", first_sequence).wait_for_start()
    wait_until(lambda: "last" in subscriber.list_payloads(), 40, "arrival of the last line")
    result = publisher.lines[3]
    return "sequence" in result and "pending" not in subscriber.list_payloads(), "the result of the pending line is %s; the relays have %s, with %d gaps" % (
        json.dumps(result), subscriber.list_payloads(), len(subscriber.list_gaps()))


run_scenario(run_test)
EOF
