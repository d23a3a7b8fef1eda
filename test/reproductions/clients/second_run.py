"""Moves a stream during a partition, so that a majority of each route confirms a run."""
import re
from cluster import *

FIRST_GROUP_ID, STANDBY_GROUP_ID, SUBSCRIBER_GROUP_ID = 33000, 33001, 33002
LEDGER_PORTS = range(7404, 7410)

class SecondRun(NamedTuple):
    cluster: Cluster
    subscriber: Subscriber
    standby: Publisher
    first_side: list[int]  # Its first relay has left the route.
    standby_side: list[int]
    hidden_sequence: int

def list_relay_ids(cluster: Cluster) -> list[int]:
    return [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]]

def confirm_second_run(is_substituted: bool = False) -> SecondRun:
    """Returns during the partition. The first publisher has had one line confirmed after the subscriber's start.

    With is_substituted the ledger replaces an absent relay. Otherwise that relay starts maintenance.
    """
    cluster = Cluster(relay_count=6, epoch="60s" if is_substituted else "600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    first_side = list_relay_ids(cluster)[:3]
    standby_side = [relay_id for relay_id in cluster.relays if relay_id not in first_side]
    observer = cluster.start_subscriber(url, group_id=FIRST_GROUP_ID).wait_for_start()
    first = cluster.start_publisher("scores", "--timeout", "15s", group_id=FIRST_GROUP_ID)
    first.write_lines(["first"])
    wait_until(lambda: observer.messages, 30, "the first line")
    for group_id in [FIRST_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in first_side]:
        cluster.block_connections(group_id, [*get_relay_ports(*standby_side), *LEDGER_PORTS])
    for group_id in [STANDBY_GROUP_ID, SUBSCRIBER_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in standby_side]:
        cluster.block_connections(group_id, get_relay_ports(*first_side))
    if is_substituted:
        wait_until(lambda: time.sleep(1) or not set(first_side) <= set(list_relay_ids(cluster)), 60, "substitution of an absent relay")
        first_side.sort(key=list_relay_ids(cluster).count)
    else:
        cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % first_side[0])
    standby = cluster.start_publisher("scores", group_id=STANDBY_GROUP_ID)
    standby.write_lines(["standby"])
    time.sleep(8)
    subscriber = cluster.start_subscriber(url, group_id=SUBSCRIBER_GROUP_ID).wait_for_start()
    first.write_lines(["hidden"])
    if first.close_input() != 0:
        raise SetupError("the first publisher's line is unconfirmed: " + first.read_log())
    standby.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 30, "the standby's line")
    if subscriber.list_gaps():
        raise SetupError("the subscriber has reported a gap during the partition: " + subscriber.read_log())
    return SecondRun(cluster, subscriber, standby, first_side, standby_side, observer.messages[0].sequence + 1)

def check_hidden_line(run: SecondRun) -> tuple[bool, str]:
    subscriber, standby, sequence = run.subscriber, run.standby, run.hidden_sequence
    standby.write_lines(["after"])
    wait_until(lambda: "after" in subscriber.list_payloads(), 90, "the last line")
    time.sleep(15)
    gaps = [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", subscriber.read_log())]
    is_lost = "hidden" not in subscriber.list_payloads() and not any(after < sequence <= through for after, through in gaps)
    return is_lost, "sequence %d is confirmed; the subscriber received %s, reported the gaps %s and exited with %s" % (
        sequence, subscriber.list_payloads(), gaps, subscriber.stop())
