#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream goes from 7 to 5 relays while they are cut off from the ledger.
# The publisher and four relays confirm a line that the other three lack, and the stream closes. With CONTROL=1 those three keep the ledger.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from datetime import datetime
from cluster import *

LEDGER_PORTS = range(7404, 7410)

def list_relay_ids(cluster: Cluster) -> list[int]:
    return [position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]]

def check_promise() -> tuple[bool, str]:
    # The ledger replaces a relay that is absent for a quarter of an epoch, so the stream must close within that time.
    cluster = Cluster(relay_count=7, epoch="90s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 7)).wait_for_start()
    publisher = cluster.start_publisher("scores")
    publisher.write_lines(["first"])
    wait_until(lambda: subscriber.messages, 30, "the first line at the subscriber")
    cluster.run_command("stream", "update", "scores", "--relay-count", 5)
    epoch_end = datetime.fromisoformat(json.loads(cluster.run_command("status", "--json"))["epoch_end"].replace("Z", "+00:00"))
    time.sleep(max(0, epoch_end.timestamp() - 8 - time.time()))
    relay_ids = list_relay_ids(cluster)
    subscriber_side, publisher_side = relay_ids[:3], relay_ids[3:]
    for process in [publisher] + [cluster.relays[relay_id] for relay_id in (publisher_side if IS_CONTROL else relay_ids)]:
        cluster.block_connections(process.group_id, LEDGER_PORTS)
    if len(list_relay_ids(cluster)) != 7:
        raise SetupError("relay_count fell before the relays lost the ledger")
    wait_until(lambda: list_relay_ids(cluster) == relay_ids[:5], 30, "a route of the first five relays")
    for process in [publisher] + [cluster.relays[relay_id] for relay_id in publisher_side]:
        cluster.block_connections(process.group_id, get_relay_ports(*subscriber_side))
    for process in [subscriber, cluster.sponsor] + [cluster.relays[relay_id] for relay_id in subscriber_side]:
        cluster.block_connections(process.group_id, get_relay_ports(*publisher_side))
    publisher.write_lines(["second"])
    if publisher.close_input() != 0:
        raise SetupError("the second line is unconfirmed: " + publisher.read_log())
    cluster.run_command("stream", "close", "scores")
    wait_until(lambda: not subscriber.is_running(), 180, "the end of the subscription")
    payloads, gaps = subscriber.list_payloads(), subscriber.list_gaps()
    return "second" not in payloads and not gaps, "the second line is confirmed; the subscriber received %s, and reported the gaps %s" % (payloads, gaps)

run_scenario(check_promise)
PYTHON
