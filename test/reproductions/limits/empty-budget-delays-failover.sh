#!/usr/bin/env bash
# A watchlist has the streams of two publishers, and shares its link with a download. One publisher crashes. Then relay 1 is cut off
# from the other publisher and its peers, but not from the subscriber. A second watchlist, of the live streams alone, shows how long
# the failover takes by itself. The control has no crash.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'PYTHON'
from cluster import *

LIVE_COUNT, CRASHED_COUNT, MAX_EXCESS_S = 150, 450, 3


def check_failover() -> tuple[bool, str]:
    cluster = Cluster()
    relay_host, client_host, records = Host(cluster), Host(cluster), [Record(LIVE_COUNT), Record(LIVE_COUNT)]
    cluster.move_relay(1, relay_host)
    live_names, crashed_names = (cluster.create_streams(prefix, count, "--relay-count", 5) for prefix, count in (("s/live", LIVE_COUNT), ("s/crashed", CRASHED_COUNT)))
    live_publisher, crashed_publisher = cluster.start_publisher("s/live/*"), cluster.start_publisher("s/crashed/*")
    for pattern, stream_count, record in zip(("s/*", "s/live/*"), (LIVE_COUNT + CRASHED_COUNT, LIVE_COUNT), records):
        subscriber = cluster.start_subscriber(pattern, token=cluster.create_token("account-%d" % stream_count), host=client_host,
                                              handle_line=lambda line, record=record: b"initial" not in line and record.add_line(line))
        wait_until(lambda: subscriber.read_log().count("subscribed") >= stream_count, 90, "start of a watchlist")
    crashed_publisher.popen.stdin.write("".join(name + "\tinitial\n" for name in crashed_names).encode())
    crashed_publisher.popen.stdin.flush()
    load = Load(live_publisher, live_names, 100, 2 * LIVE_COUNT)
    client_host.limit_rate("downlink", 50, 200)
    download = start_bulk_transfer(cluster, None, client_host, 5000)
    time.sleep(15)
    if not IS_CONTROL:
        crashed_publisher.stop(signal.SIGKILL)
    time.sleep(10)
    run_shell("nft 'add table ip partition; add chain ip partition forwarded { type filter hook forward priority 0; }; "
              "add rule ip partition forwarded ip saddr %s drop'" % SERVER_ADDRESS, relay_host.router_prefix)
    time.sleep(20)
    load.is_stopped = True
    wait_until(lambda: all(record.count >= load.due_count for record in records), 200, "delivery of every message")
    if not download.is_running():
        raise SetupError("the download has ended")
    shared_delay_s, separate_delay_s = (record.take_delays()[1] for record in records)
    return shared_delay_s > separate_delay_s + MAX_EXCESS_S, "longest delay of the live streams: %.1f s beside the crashed ones, and %.1f s by themselves" % (shared_delay_s, separate_delay_s)


run_scenario(check_failover)
PYTHON
