#!/usr/bin/env bash
# Three relays at default settings use a third of their uplinks. First the feed comes in snapshots that each take 0.2 s of a link.
# Then it is even, and one CUBIC upload shares each link. The control has an even feed and no upload.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'PYTHON'
from cluster import *

STREAM_COUNT, SUBSCRIBER_COUNT, LINK_MBIT, QUEUE_MS, PHASE_S = 50, 6, 20, 200, 30
SNAPSHOT_INTERVAL_S, MAX_SNAPSHOT_DELAY_S, MAX_UPLOAD_DELAY_S = 1.7, 1.0, 2.5


def check_delays() -> tuple[bool, str]:
    cluster = Cluster(relay_count=3)
    hosts = [Host(cluster) for _ in cluster.relays]
    for relay_id, host in enumerate(hosts, 1):
        cluster.move_relay(relay_id, host)
        host.limit_rate("uplink", LINK_MBIT, QUEUE_MS)
    names = cluster.create_streams("s", STREAM_COUNT, "--relay-count", 3)
    publisher, client_host, records = cluster.start_publisher("s/*"), Host(cluster), [Record(STREAM_COUNT) for _ in range(SUBSCRIBER_COUNT)]
    subscribers = [cluster.start_subscriber("s/*", token=cluster.create_token("account-%d" % index), host=client_host, handle_line=record.add_line)
                   for index, record in enumerate(records)]
    for subscriber in subscribers:
        wait_until(lambda: subscriber.read_log().count("subscribed") >= STREAM_COUNT, 90, "start of a watchlist")
    load = Load(publisher, names, 200, 100)

    def take_delay_percentile() -> float:
        wait_until(lambda due_count=load.due_count: all(record.count >= due_count for record in records), 60, "delivery of the phase's messages")
        delays = sorted(delay for record in records for delay in record.delays)
        for record in records:
            record.take_delays()
        return round(delays[len(delays) * 99 // 100], 2)

    time.sleep(10)
    take_delay_percentile()
    for _ in range(int(PHASE_S / SNAPSHOT_INTERVAL_S)):
        if not IS_CONTROL:
            load.pending.extend([time.time()] * 1000)
        time.sleep(SNAPSHOT_INTERVAL_S)
    snapshot_delay_s = take_delay_percentile()
    load.payload_size, load.rate = 2000, 150
    time.sleep(15)
    take_delay_percentile()
    senders = [] if IS_CONTROL else [start_bulk_transfer(cluster, host, None, 5000 + index) for index, host in enumerate(hosts)]
    time.sleep(PHASE_S)
    if not all(sender.is_running() for sender in senders):
        raise SetupError("an upload has ended")
    upload_delay_s = take_delay_percentile()
    return snapshot_delay_s > MAX_SNAPSHOT_DELAY_S or upload_delay_s > MAX_UPLOAD_DELAY_S, "99th percentile of the delay: %s s with snapshots, %s s beside an upload" % (
        snapshot_delay_s, upload_delay_s)


run_scenario(check_delays)
PYTHON
