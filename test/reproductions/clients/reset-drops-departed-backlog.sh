#!/usr/bin/env bash
# Expects that a relay that has left completes its feed after a disconnection. A subscriber is behind a burst of 60 MB, and its primary
# starts maintenance. That connection is then reset once. CONTROL=1 leaves the reset out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LINE_COUNT = 6000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6, epoch="120s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscriber = cluster.start_subscriber(url, byte_rate=20000).wait_for_start()
    publisher.write_lines("%d %s" % (index, "x" * 10000) for index in range(LINE_COUNT))
    time.sleep(3)
    primary_id = subscriber.messages[0].relay_id
    cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % primary_id)
    time.sleep(30)
    relay_port = get_relay_ports(primary_id)[0]
    sockets = subprocess.check_output(["ss", "-Htnp", "dport = :%d" % relay_port], text=True).splitlines()
    (client_port,) = [line.split()[3].split(":")[1] for line in sockets if "pid=%d," % subscriber.popen.pid in line]
    for ports in [] if IS_CONTROL else [(client_port, relay_port), (relay_port, client_port)]:
        cluster.run_nft("add rule inet faults rules tcp sport %s tcp dport %s tcp flags & rst == 0 reject with tcp reset" % ports)
    subscriber.byte_rate = None
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 60, "the last line")
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    log_message(subscriber.read_log())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
