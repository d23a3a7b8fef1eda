#!/usr/bin/env bash
# Expects that a move causes no gap while every relay is healthy. A publisher with an uplink of 4 Mbit/s reads a burst of 4 MB, and one of
# the stream's five relays starts maintenance while the burst is in transit. With CONTROL=1 no relay does.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID = 33000
LINE_COUNT = 1000

def limit_uplink(cluster: Cluster) -> None:
    cluster.run_nft("add chain inet faults priorities { type filter hook output priority 0; }; "
                    "add rule inet faults priorities meta skgid %d tcp dport 7410-7430 meta priority set 1:10" % PUBLISHER_GROUP_ID)
    for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:10 htb rate 4mbit",
                    "tc qdisc add dev lo parent 1:10 pfifo limit 200"):
        subprocess.run(command.split(), check=True)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6, epoch="600s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    subscriber = cluster.start_subscriber(url).wait_for_start()
    limit_uplink(cluster)
    publisher = cluster.start_publisher("scores", group_id=PUBLISHER_GROUP_ID)
    publisher.write_lines("%d %s" % (index, "x" * 4000) for index in range(LINE_COUNT))
    time.sleep(3)
    if not IS_CONTROL:
        relay_id = json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"][0]["relay_id"]
        cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % relay_id)
    wait_until(lambda: len(subscriber.messages) == LINE_COUNT, 180, "every line at the subscriber")
    publisher.write_lines(["last"])
    wait_until(lambda: len(subscriber.messages) > LINE_COUNT, 60, "the last line at the subscriber")
    print(publisher.read_log())
    return bool(subscriber.list_gaps()), "the subscriber received every line, and reported the gaps %s" % subscriber.list_gaps()

run_scenario(check_promise)
PYTHON
