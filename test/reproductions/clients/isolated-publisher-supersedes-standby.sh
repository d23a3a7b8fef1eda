#!/usr/bin/env bash
# Expects that the publisher that started last keeps the stream. The first publisher starts on a host that reaches neither the
# ledger nor the relays. A standby starts 10 s later and publishes, and the partition ends 5 s after that.
# With CONTROL=1 the first publisher reaches the ledger throughout.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, re
from cluster import *

FIRST_GROUP_ID = 33000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    with open(os.path.join(cluster.directory, "devnet/genesis.json")) as genesis_file:
        ledger_ports = [int(port) for port in re.findall(r"127\.0\.0\.1:(\d+)", genesis_file.read())]
    cluster.block_connections(FIRST_GROUP_ID, get_relay_ports(*cluster.relays) + ([] if IS_CONTROL else ledger_ports))
    first = cluster.start_publisher("scores", group_id=FIRST_GROUP_ID)
    time.sleep(10)
    standby = cluster.start_publisher("scores")
    standby.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 20, "the standby's first line")
    time.sleep(5)
    cluster.unblock_all()
    wait_until(lambda: "superseded" in first.read_log() + standby.read_log(), 40, "a superseded publisher")
    with contextlib.suppress(BrokenPipeError):
        standby.write_lines(["after"])
    exit_code = standby.close_input()
    time.sleep(2)
    print("first publisher:\n%s\nstandby:\n%s" % (first.read_log(), standby.read_log()))
    return exit_code != 0, "the standby, which started 10 s later, exited with %s; the subscriber got %s" % (exit_code, subscriber.list_payloads())

run_scenario(check_promise)
PYTHON
