#!/usr/bin/env bash
# The bug is restore-reuses-stream-id in journal/bugs. CONTROL=1 takes the backup after the first stream's creation.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from gateway_cluster import *
from restore import restore_backup, save_backup


def run_test():
    cluster = Cluster(epoch="600s")
    gateway = cluster.start_publishing_gateway(0, "scores/*").wait_for_ready()
    post_message = lambda name: send_request(gateway.http_port, "POST", "/streams/" + name, b"0-0")
    if not IS_CONTROL:
        save_backup(cluster)
    cluster.create_stream("scores/1")
    if IS_CONTROL:
        save_backup(cluster)
    wait_until(lambda: post_message("scores/1")[0] == 200, 30, "confirmation on the first stream")
    restore_backup(cluster)
    cluster.create_stream("scores/2")
    is_published = wait_until(lambda: post_message("scores/2")[0] == 200, 60)
    return not is_published, "a POST to the new stream gets %s; /readyz is %d" % (post_message("scores/2"), send_request(gateway.monitor_port, "GET", "/readyz")[0])


run_scenario(run_test)
EOF
