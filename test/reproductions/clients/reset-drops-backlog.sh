#!/usr/bin/env bash
# Expects that a slow reader keeps its backlog when its connection is reset once, and every relay stays reachable.
# It reads a burst of 60 MB at 20 kB/s for 50 s. CONTROL=1 leaves the reset out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 6000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(sponsor_flags=["--ticket-lifetime", "20s"])
    url = cluster.create_stream("scores")
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscriber = cluster.start_subscriber(url, byte_rate=20000).wait_for_start()
    publisher.write_lines("%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT))
    time.sleep(3)
    relay_port = get_relay_ports(subscriber.messages[0].relay_id)[0]
    sockets = subprocess.check_output(["ss", "-Htnp", "dport = :%d" % relay_port], text=True).splitlines()
    (client_port,) = [line.split()[3].split(":")[1] for line in sockets if "pid=%d," % subscriber.popen.pid in line]
    for ports in [] if IS_CONTROL else [(client_port, relay_port), (relay_port, client_port)]:
        cluster.run_nft("add rule inet faults rules tcp sport %s tcp dport %s tcp flags & rst == 0 reject with tcp reset" % ports)
    time.sleep(45)
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line")
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    log_message(subscriber.list_gaps())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
