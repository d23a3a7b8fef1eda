#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A partition leaves a publisher with two of five relays, and a standby
# takes over on the other three, where a subscriber starts. One of those three is replaced, and the first publisher exits with 0.
# The partition then ends, first for the standby. With CONTROL=1 the standby crashes before that.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import re
from cluster import *

FIRST_GROUP_ID, STANDBY_GROUP_ID, SUBSCRIBER_GROUP_ID = 33000, 33001, 33002

def block_sides(cluster: Cluster, standby_side: list[int], standby_groups: list[int]) -> None:
    first_side = [relay_id for relay_id in cluster.relays if relay_id not in standby_side]
    for group_id in [FIRST_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in first_side]:
        cluster.block_connections(group_id, get_relay_ports(*standby_side))
    for group_id in standby_groups + [cluster.relays[relay_id].group_id for relay_id in standby_side]:
        cluster.block_connections(group_id, get_relay_ports(*first_side))

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6)
    url = cluster.create_stream("scores", "--relay-count", 5)
    standby_side = [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"][:3]]
    observer = cluster.start_subscriber(url, group_id=FIRST_GROUP_ID).wait_for_start()
    first = cluster.start_publisher("scores", "--timeout", "120s", group_id=FIRST_GROUP_ID)
    first.write_lines(["first"])
    wait_until(lambda: observer.messages, 30, "the first line")
    block_sides(cluster, standby_side, [STANDBY_GROUP_ID, SUBSCRIBER_GROUP_ID])
    time.sleep(6)
    standby = cluster.start_publisher("scores", group_id=STANDBY_GROUP_ID)
    standby.write_lines(["standby"])
    time.sleep(6)
    subscriber = cluster.start_subscriber(url, group_id=SUBSCRIBER_GROUP_ID).wait_for_start()
    first.write_lines(["waiting"])
    wait_until(lambda: "waiting" in observer.list_payloads(), 30, "the waiting line on the first publisher's side")
    sequence = observer.messages[observer.list_payloads().index("waiting")].sequence
    cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % standby_side[0])
    wait_until(lambda: "a new run starts" in first.read_log(), 60, "the move")
    if first.close_input() != 0:
        raise SetupError("the first publisher failed: " + first.read_log())
    if IS_CONTROL:
        standby.stop(signal.SIGKILL)
    else:
        cluster.relays[standby_side[0]].stop()
        cluster.run_nft("insert rule inet faults rules ct mark %d accept" % STANDBY_GROUP_ID)
        wait_until(subscriber.list_gaps, 60, "a gap at the subscriber")
    cluster.unblock_all()
    time.sleep(10)
    cluster.publish_lines("scores", ["last"])
    wait_until(lambda: "last" in subscriber.list_payloads(), 60, "the last line at the subscriber")
    gaps = [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", subscriber.read_log())]
    is_lost = "waiting" not in subscriber.list_payloads() and not any(after < sequence <= through for after, through in gaps)
    return is_lost, "sequence %d was confirmed; the subscriber received %s, with the gaps %s" % (sequence, subscriber.list_payloads(), gaps)

run_scenario(check_promise)
PYTHON
