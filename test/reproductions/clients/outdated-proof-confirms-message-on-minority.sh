#!/usr/bin/env bash
# Expects that `publish` exits with 0 only if a majority of the relays has each line. The publisher reaches two relays during a move, and then
# none. A standby runs and closes. The publisher then reaches the added relay, and later all. With CONTROL=1 it reaches none during the move.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID, STANDBY_GROUP_ID, READER_GROUP_ID = 33000, 33001, 33002

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6)
    url = cluster.create_stream("scores", "--relay-count", 5)
    subscribers = [cluster.start_subscriber(url, group_id=READER_GROUP_ID).wait_for_start() for _ in range(5)]
    relay_ids = [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]]
    (added_id,) = set(cluster.relays) - set(relay_ids)
    publisher = cluster.start_publisher("scores", group_id=PUBLISHER_GROUP_ID)
    publisher.write_lines(["first"])
    wait_until(lambda: subscribers[0].messages, 30, "the first line at a subscriber")
    time.sleep(1)
    cluster.block_connections(READER_GROUP_ID, get_relay_ports(added_id))
    cluster.block_connections(STANDBY_GROUP_ID, get_relay_ports(added_id))
    cluster.block_connections(cluster.relays[added_id].group_id, get_relay_ports(*relay_ids))
    cluster.block_connections(PUBLISHER_GROUP_ID, get_relay_ports(added_id, *relay_ids[0 if IS_CONTROL else 2:]))
    time.sleep(9)
    cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % relay_ids[-1])
    time.sleep(3)
    cluster.block_connections(PUBLISHER_GROUP_ID, get_relay_ports(*relay_ids))
    time.sleep(9)
    publisher.write_lines(["waiting"])
    cluster.publish_lines("scores", ["standby"], group_id=STANDBY_GROUP_ID)
    cluster.run_nft("insert rule inet faults rules ct mark %d meta l4proto tcp ct original proto-dst %d accept" % (PUBLISHER_GROUP_ID, get_relay_ports(added_id)[0]))
    wait_until(lambda: "a new run starts" in publisher.read_log(), 40, "the publisher's move")
    time.sleep(40)  # The other relays try their peers in turn.
    cluster.unblock_all()
    exit_code = publisher.close_input()
    cluster.block_connections(READER_GROUP_ID, get_relay_ports(added_id))
    reader = cluster.start_subscriber(url, "--after", str(subscribers[0].messages[0].sequence), group_id=READER_GROUP_ID).wait_for_start()
    time.sleep(12)
    print(publisher.read_log(), [subscriber.list_payloads() for subscriber in subscribers])
    return exit_code == 0 and "waiting" not in reader.list_payloads(), "publish exited with %s, and four of five relays together supply %s" % (
        exit_code, reader.list_payloads())

run_scenario(check_promise)
PYTHON
