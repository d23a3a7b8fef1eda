#!/usr/bin/env bash
# Expects that a publisher confirms again once it reaches all five relays, which have acknowledged its last message.
# It sends 0.7 MB/s, and is cut off from three relays for 50 s. They restart after 25 s, and then follow their peers.
# CONTROL=1 leaves out the restarts. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 4500
ISOLATED_RELAY_IDS = (1, 2, 3)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    url = cluster.create_stream("scores")
    subscribers = [cluster.start_subscriber(url).wait_for_start() for _ in cluster.relays]
    publisher = cluster.start_publisher("scores")
    publisher.write_lines(["first"])
    wait_until(lambda: all(subscriber.messages for subscriber in subscribers), 20, "the first line")
    time.sleep(1)

    def write_input() -> None:
        for index in range(LINE_COUNT):
            publisher.write_lines(["line-%d %s" % (index, "x" * 10000)])
            time.sleep(0.014)
    writer = threading.Thread(target=write_input, daemon=True)
    cluster.block_connections(publisher.group_id, get_relay_ports(*ISOLATED_RELAY_IDS))
    writer.start()
    time.sleep(25)
    for relay_id in () if IS_CONTROL else ISOLATED_RELAY_IDS:
        cluster.restart_relay(relay_id)
    time.sleep(25)
    cluster.unblock_all()
    wait_until(lambda: not writer.is_alive(), 90, "the end of the input")
    time.sleep(10)
    exit_code = publisher.close_input()
    print(publisher.read_log())
    return exit_code != 0, "publish exited with %s; the subscribers got %s of %d lines" % (
        exit_code, [len(subscriber.messages) for subscriber in subscribers], LINE_COUNT + 1)

run_scenario(check_promise)
PYTHON
