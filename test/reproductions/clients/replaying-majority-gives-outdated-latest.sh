#!/usr/bin/env bash
# Expects that `subscribe --latest` starts with the latest line. Three of five relays have restarted, and the publishers resend their history
# over a link of 20 Mbit/s. One subscriber in ten asks only those three, so the script uses 20 streams. With CONTROL=1 two relays restart.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID = 30000

def limit_publisher_rate(cluster: Cluster) -> None:
    subprocess.run("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 1500"
                   " && tc qdisc add dev lo parent 1:1 pfifo limit 300", shell=True, check=True)
    cluster.run_nft("add chain inet faults classes { type filter hook postrouting priority 0; }; "
                    "add rule inet faults classes meta skgid %d meta priority set 0x10001" % PUBLISHER_GROUP_ID)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    urls = {"scores-%d" % index: cluster.create_stream("scores-%d" % index, "--relay-count", 5) for index in range(20)}
    for name in urls:
        cluster.start_publisher(name, group_id=PUBLISHER_GROUP_ID).write_lines(["old-%d %s" % (index, "x" * 10000) for index in range(200)] + ["latest"])
    time.sleep(8)
    limit_publisher_rate(cluster)
    for relay_id in (1, 2) if IS_CONTROL else (1, 2, 3):
        cluster.restart_relay(relay_id)
    time.sleep(6)
    payloads = []
    for url in urls.values():
        for subscriber in [cluster.start_subscriber(url, "--latest", "--count", "1") for _ in range(5)]:
            wait_until(lambda: subscriber.messages, 30, "a line at the subscriber")
            payloads += subscriber.list_payloads()
    outdated = [payload for payload in payloads if payload != "latest"]
    return bool(outdated), "%d of %d subscribers printed an outdated line: %s" % (len(outdated), len(payloads), outdated)

run_scenario(check_promise)
PYTHON
