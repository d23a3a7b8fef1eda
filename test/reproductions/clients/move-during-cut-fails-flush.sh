#!/usr/bin/env bash
# Expects that a stream's only publisher redials, resends and exits with 0. It is cut off from its five relays, and a move gives the stream a
# sixth that it reaches. Then the partition ends. With CONTROL=1 the stream does not move.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID = 33000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6)
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    relay_ids = [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]]
    publisher = cluster.start_publisher("scores", group_id=PUBLISHER_GROUP_ID)
    publisher.write_lines(["first"])
    wait_until(lambda: subscriber.messages, 30, "the first line at the subscriber")
    cluster.block_connections(PUBLISHER_GROUP_ID, get_relay_ports(*relay_ids))
    publisher.write_lines(["waiting"])
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % relay_ids[-1])
    time.sleep(30)
    cluster.unblock_all()
    publisher.write_lines(["last"])
    wait_until(lambda: "last" in subscriber.list_payloads(), 60, "the last line at the subscriber")
    time.sleep(10)
    exit_code = publisher.close_input()
    print(publisher.read_log())
    return exit_code != 0, "publish exited with %s, and the subscriber received %s" % (exit_code, subscriber.list_payloads())

run_scenario(check_promise)
PYTHON
