#!/usr/bin/env bash
# Five relays with default settings use 85% of uplinks that queue 30 ms. The feed triples for 4 s. The control's uplinks queue 125 ms.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'PYTHON'
from cluster import *

STREAM_COUNT, SUBSCRIBER_COUNT, RATE, LOAD, BURST_S = 250, 6, 186, 0.85, 4
TIMEOUT_S = 2 * BURST_S * (3 * LOAD - 1) / (1 - LOAD)


def check_drain():
    cluster = Cluster(relay_flags=get_setting("RELAY_FLAGS", "").split())
    hosts = [Host(cluster) for _ in cluster.relays]
    for relay_id, host in enumerate(hosts, 1):
        cluster.move_relay(relay_id, host)
    names = cluster.create_streams("s", STREAM_COUNT, "--relay-count", 5)
    publisher, client_host, records = cluster.start_publisher("s/*"), Host(cluster), [Record(STREAM_COUNT) for _ in range(SUBSCRIBER_COUNT)]
    subscribers = [cluster.start_subscriber("s/*", token=cluster.create_token("account-%d" % index), host=client_host, handle_line=record.add_line)
                   for index, record in enumerate(records)]
    for subscriber in subscribers:
        wait_until(lambda: subscriber.read_log().count("subscribed") >= STREAM_COUNT, 90, "start of a watchlist")
    for host in hosts:
        host.limit_rate("uplink", 5, 100 if IS_CONTROL else 5)  # The bucket adds 25 ms.
    load = Load(publisher, names, 2000, RATE)
    time.sleep(10)
    load.rate = 3 * RATE
    time.sleep(BURST_S)
    load.rate, started_at = RATE, time.time()

    def count_backlog():
        return sum(load.written_count - record.count for record in records)

    has_drained = wait_until(lambda: count_backlog() <= RATE * SUBSCRIBER_COUNT, TIMEOUT_S)
    maintenance_count = sum(relay.read_log().count("entered maintenance") for relay in cluster.relays.values())
    return not has_drained or maintenance_count > 0, "backlog of %d messages after %.0f s; %d relays entered maintenance" % (count_backlog(), time.time() - started_at, maintenance_count)


run_scenario(check_drain)
PYTHON
