#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. Two of five relays go into maintenance without a substitute, while
# they, a third relay and the publisher are cut off from the ledger. The other two then get a heartbeat and are partitioned. The publisher
# confirms a line without them, and the stream closes. With CONTROL=1 the partition precedes the maintenance, so they get no heartbeat after it.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS = range(7404, 7410)
SUBSCRIBER_SIDE, PUBLISHER_SIDE = (1, 2), (3, 4, 5)

def check_promise() -> tuple[bool, str]:
    # The heartbeat interval is 4.5 s. The ledger replaces a relay that is absent for a quarter of an epoch, so the stream must close within that time.
    cluster = Cluster(relay_count=5, epoch="90s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    publisher = cluster.start_publisher("scores")
    publisher.write_lines(["first"])
    wait_until(lambda: subscriber.messages, 30, "the first line at the subscriber")
    publisher_processes = [publisher] + [cluster.relays[relay_id] for relay_id in PUBLISHER_SIDE]

    def partition_relays() -> None:
        for process in publisher_processes:
            cluster.block_connections(process.group_id, get_relay_ports(*SUBSCRIBER_SIDE))
        for process in [subscriber, cluster.sponsor] + [cluster.relays[relay_id] for relay_id in SUBSCRIBER_SIDE]:
            cluster.block_connections(process.group_id, get_relay_ports(*PUBLISHER_SIDE))

    for process in publisher_processes:
        cluster.block_connections(process.group_id, LEDGER_PORTS)
    if IS_CONTROL:
        partition_relays()
    for relay_id in PUBLISHER_SIDE[1:]:
        cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % relay_id)
    time.sleep(7)
    if not IS_CONTROL:
        partition_relays()
    publisher.write_lines(["second"])
    if publisher.close_input() != 0:
        raise SetupError("the second line is unconfirmed: " + publisher.read_log())
    cluster.run_command("stream", "close", "scores")
    wait_until(lambda: not subscriber.is_running(), 180, "the end of the subscription")
    payloads, gaps = subscriber.list_payloads(), subscriber.list_gaps()
    return "second" not in payloads and not gaps, "the second line is confirmed; the subscriber received %s, and reported the gaps %s" % (payloads, gaps)

run_scenario(check_promise)
PYTHON
