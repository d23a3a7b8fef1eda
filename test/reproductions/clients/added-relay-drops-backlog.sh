#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when a relay that is added to its stream becomes its primary, and cannot reach the former one.
# Each of three streams has one subscriber, which reads a burst of 70 MB at 0.1 MB/s for 80 s, and then without a limit.
# Meanwhile relay_count rises from 3 to 8. CONTROL=1 leaves that out. A ticket_lifetime of 20 s only shortens the run.
# A ticket's slot is random, so in one run of twenty no subscriber gets an added relay.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import itertools
from cluster import *

LINE_COUNT = 7000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=8, sponsor_flags=["--ticket-lifetime", "20s"])
    names = ["scores-%d" % index for index in range(3)]
    urls = [cluster.create_stream(name, "--relay-count", 3) for name in names]
    publishers = [cluster.start_publisher(name) for name in names]
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscribers = [cluster.start_subscriber(url, byte_rate=100000).wait_for_start() for url in urls]
    for publisher in publishers:
        publisher.write_lines("%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT))
    time.sleep(20)  # The relays without a reader now evict the start of the burst.
    primary_ports = get_relay_ports(*{subscriber.messages[-1].relay_id for subscriber in subscribers})
    for relay in cluster.relays.values():
        cluster.block_connections(relay.group_id, primary_ports)
    for name in [] if IS_CONTROL else names:
        cluster.run_command("stream", "update", name, "--relay-count", 8)
    time.sleep(60)
    for subscriber in subscribers:
        subscriber.byte_rate = None
    wait_until(lambda: all(subscriber.messages[-1].first_word == str(LINE_COUNT - 1) for subscriber in subscribers), 90, "the last line")
    if any(publisher.close_input() != 0 for publisher in publishers):
        raise SetupError("a publish command did not exit with 0")
    for subscriber in subscribers:
        log_message("relays", [(relay_id, len(list(group))) for relay_id, group in itertools.groupby(message.relay_id for message in subscriber.messages)], subscriber.list_gaps())
    counts = [len(subscriber.messages) for subscriber in subscribers]
    return min(counts) < LINE_COUNT, "the subscribers got %s of %d confirmed lines" % (counts, LINE_COUNT)

run_scenario(check_promise)
PYTHON
