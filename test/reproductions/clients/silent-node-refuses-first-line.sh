#!/usr/bin/env bash
# The bug is silent-node-refuses-first-line in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *
from delay import delay_connections

PUBLISHER_GROUP, ROUND_TRIP_S, STREAMS_PER_NODE = 20001, 0.1, 2


def run_test():
    cluster = Cluster(epoch="600s")
    cluster.create_stream("scores/other")
    delay_connections(cluster, PUBLISHER_GROUP, ROUND_TRIP_S)
    publisher = cluster.start_publisher("scores/*", group_id=PUBLISHER_GROUP)
    publisher.confirm_messages([{"stream": "scores/other", "payload": "0-0"}])
    for node_id, node in cluster.ledger_nodes.items():
        if not IS_CONTROL:
            node.send_signal(signal.SIGSTOP)
        time.sleep(10)  # The other two nodes have a leader by then.
        for index in range(STREAMS_PER_NODE):
            message = {"stream": "scores/%d-%d" % (node_id, index), "payload": "0-0"}
            cluster.run_command("stream", "create", message["stream"], "--pay-per-epoch", 5, "--funding", 1000)
            publisher.write_messages([message, message])
            wait_until(lambda: len(publisher.lines) == len(publisher.sent), 60, "results of the publisher")
            if "error" in publisher.lines[-2]:
                return True, "with node %d paused, the first two lines of a new stream give %s" % (node_id, json.dumps(publisher.lines[-2:]))
        node.send_signal(signal.SIGCONT)
        time.sleep(3)
    return False, "all %d lines are confirmed" % len(publisher.lines)


run_scenario(run_test)
EOF
