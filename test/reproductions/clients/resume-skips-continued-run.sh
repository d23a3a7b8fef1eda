#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition. The old side confirms a line of
# run A, and then has the takeover C. A consumer has resumed in run B of the new side, which then has the takeover D. CONTROL=1 omits C.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import re
from cluster import *

OLD_GROUP_ID, NEW_GROUP_ID, LEDGER_PORTS = 33000, 33001, range(7404, 7410)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(relay_count=6, epoch="60s")
    url = cluster.create_stream("scores", "--relay-count", 5)
    old_side = [p["relay_id"] for p in json.loads(cluster.run_command("stream", "show", "scores", "--json"))["positions"]][:3]
    new_side = [relay_id for relay_id in cluster.relays if relay_id not in old_side]
    observer = cluster.start_subscriber(url, group_id=OLD_GROUP_ID).wait_for_start()
    run_a = cluster.start_publisher("scores", "--data-directory", "state-a", group_id=OLD_GROUP_ID)
    run_a.write_lines(["a"])
    wait_until(lambda: observer.messages, 30, "the first line")
    time.sleep(1)
    shutil.copytree(cluster.directory + "/state-a", cluster.directory + "/state-c")
    for group_id in [OLD_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in old_side]:
        cluster.block_connections(group_id, [*get_relay_ports(*new_side), *LEDGER_PORTS])
    for group_id in [NEW_GROUP_ID] + [cluster.relays[relay_id].group_id for relay_id in new_side]:
        cluster.block_connections(group_id, get_relay_ports(*old_side))
    cluster.run_command("relay", "maintenance", "start", "--node-key", "devnet/relay-%d.key" % old_side[0])
    run_b = cluster.start_publisher("scores", group_id=NEW_GROUP_ID)
    run_b.write_lines(["b0"])
    time.sleep(8)
    consumer = cluster.start_subscriber(url, "--count", "1", group_id=NEW_GROUP_ID).wait_for_start()
    run_b.write_lines(["b1"])
    if consumer.wait_for_exit(30) != 0:
        raise SetupError("the first subscription failed: " + consumer.read_log())
    resumed = cluster.start_subscriber(url, "--after", str(consumer.messages[0].sequence), group_id=NEW_GROUP_ID).wait_for_start()
    time.sleep(2)
    run_a.write_lines(["hidden"])
    hidden_sequence = observer.messages[0].sequence + 1
    if run_a.close_input() != 0:
        raise SetupError("the hidden line is unconfirmed: " + run_a.read_log())
    if not IS_CONTROL:
        run_c = cluster.start_publisher("scores", "--data-directory", "state-c", group_id=OLD_GROUP_ID)
        run_c.write_lines(["c"])
        if run_c.close_input() != 0:
            raise SetupError("run C is unconfirmed: " + run_c.read_log())
    run_d = cluster.start_publisher("scores", group_id=NEW_GROUP_ID)
    run_d.write_lines(["d"])
    wait_until(lambda: "d" in resumed.list_payloads(), 30, "the line of run D")
    cluster.unblock_all()
    def list_gaps() -> list[tuple[int, int]]:
        return [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", resumed.read_log())]
    is_reported = wait_until(lambda: any(after < hidden_sequence <= through for after, through in list_gaps()), 70)
    return not is_reported, "sequence %d is confirmed; the resumed subscriber received %s and reported the gaps %s" % (hidden_sequence, resumed.list_payloads(), list_gaps())

run_scenario(check_promise)
PYTHON
