#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A partition cuts a publisher and three of five relays off from the
# ledger and the other relays. One of the three is replaced, and a standby takes over on the new route, where a subscriber starts.
# The first publisher then sends a line. With CONTROL=1 one of its relays still reaches the ledger.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import re
from cluster import *

FIRST_GROUP_ID, STANDBY_GROUP_ID = 33000, 33001
LEDGER_PORTS = range(7404, 7410)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6, epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    first_side = [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"][:3]]
    standby_side = [relay_id for relay_id in cluster.relays if relay_id not in first_side]
    observer = cluster.start_subscriber(url, group_id=FIRST_GROUP_ID).wait_for_start()
    first = cluster.start_publisher("scores", "--timeout", "15s", group_id=FIRST_GROUP_ID)
    first.write_lines(["first"])
    wait_until(lambda: observer.messages, 30, "the first line")
    for group_id in [FIRST_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in first_side]:
        cluster.block_connections(group_id, get_relay_ports(*standby_side))
        if not IS_CONTROL or group_id != cluster.relays[first_side[-1]].group_id:
            cluster.block_connections(group_id, LEDGER_PORTS)
    for group_id in [STANDBY_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in standby_side]:
        cluster.block_connections(group_id, get_relay_ports(*first_side))
    cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % first_side[0])
    cluster.publish_lines("scores", ["standby"], group_id=STANDBY_GROUP_ID)
    subscriber = cluster.start_subscriber(url, group_id=STANDBY_GROUP_ID).wait_for_start()
    first.write_lines(["hidden"])
    sequence, exit_code = observer.messages[0].sequence + 1, first.close_input()
    cluster.unblock_all()
    time.sleep(20)
    gaps = [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", subscriber.read_log())]
    is_lost = exit_code == 0 and "hidden" not in subscriber.list_payloads() and not any(after < sequence <= through for after, through in gaps)
    print(first.read_log())
    return is_lost, "the publisher of sequence %d exited with %s; the subscriber received %s, with the gaps %s" % (
        sequence, exit_code, subscriber.list_payloads(), gaps)

run_scenario(check_promise)
PYTHON
