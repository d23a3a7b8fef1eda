#!/usr/bin/env bash
# Expects that a move causes no gap while every relay is healthy. One publisher with an uplink of 4 Mbit/s has an idle stream and a busy one on
# the same five relays. One of them starts maintenance while 4 MB of the busy stream are in transit. With CONTROL=1 no relay does.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PUBLISHER_GROUP_ID = 33000

def limit_uplink(cluster: Cluster) -> None:
    cluster.run_nft("add chain inet faults priorities { type filter hook output priority 0; }; "
                    "add rule inet faults priorities meta skgid %d tcp dport 7410-7430 meta priority set 1:10" % PUBLISHER_GROUP_ID)
    for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:10 htb rate 4mbit",
                    "tc qdisc add dev lo parent 1:10 pfifo limit 200"):
        subprocess.run(command.split(), check=True)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=5, epoch="600s")
    program = os.environ.get("BURST_PUBLISHER") or os.path.join(cluster.directory, "burst_publisher")
    if not os.path.exists(program):
        subprocess.run(["go", "build", "-o", program, "test/reproductions/clients/burst_publisher.go"], check=True)
    cluster.create_stream("busy", "--relay-count", 5)
    subscriber = cluster.start_subscriber(cluster.create_stream("idle", "--relay-count", 5)).wait_for_start()
    limit_uplink(cluster)
    publisher = Process(cluster, "publisher", [program], group_id=PUBLISHER_GROUP_ID, stdin=subprocess.PIPE)
    wait_until(lambda: "the burst is queued" in publisher.read_log(), 60, "the burst")
    time.sleep(5)
    if not IS_CONTROL:
        cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-1.key")
    publisher.popen.stdin.close()
    wait_until(lambda: "last" in subscriber.list_payloads(), 180, "the last message at the subscriber")
    print(publisher.read_log())
    return bool(subscriber.list_gaps()), "the idle stream's subscriber received %s, and reported the gaps %s" % (subscriber.list_payloads(), subscriber.list_gaps())

run_scenario(check_promise)
PYTHON
