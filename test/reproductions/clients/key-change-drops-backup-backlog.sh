#!/usr/bin/env bash
# Expects that a subscriber on a slow link, which cannot reach its primary, keeps its backlog when the publisher key is replaced.
# It receives a burst of 70 MB at 4 Mbit/s for over a minute, and then without a limit. With CONTROL=1 the key is not replaced. Needs tc.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import itertools
from cluster import *

LINE_COUNT = 7000

def limit_bandwidth(cluster: Cluster, group_id: int, rate: str) -> None:
    cluster.run_nft("add rule inet faults marks ct mark %d ct direction reply meta priority set 1:7" % group_id)
    for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb default 1",
                    "tc class add dev lo parent 1: classid 1:1 htb rate 50gbit quantum 60000",
                    "tc class add dev lo parent 1: classid 1:7 htb rate %s quantum 60000" % rate, "tc qdisc add dev lo parent 1:7 bfifo limit 100000"):
        subprocess.run(command.split(), check=True)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    url = cluster.create_stream("scores")
    publisher = cluster.start_publisher("scores")
    time.sleep(5)  # A subscriber that starts before the publisher has a second feed.
    subscriber = cluster.start_subscriber(url).wait_for_start()
    publisher.write_lines(["0"])
    wait_until(lambda: subscriber.messages, 30, "the first line")
    cluster.block_connections(subscriber.group_id, get_relay_ports(subscriber.messages[0].relay_id))
    limit_bandwidth(cluster, subscriber.group_id, "4mbit")
    time.sleep(10)
    publisher.write_lines("%d %s" % (index, "x" * 10000) for index in range(1, LINE_COUNT))
    time.sleep(30)
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    if not IS_CONTROL:
        cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    time.sleep(45)
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    wait_until(lambda: subscriber.messages[-1].first_word == str(LINE_COUNT - 1), 90, "the last line")
    log_message([(relay_id, len(list(group))) for relay_id, group in itertools.groupby(message.relay_id for message in subscriber.messages)], subscriber.list_gaps())
    return len(subscriber.messages) < LINE_COUNT, "%d of %d confirmed lines, %d gaps" % (len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
