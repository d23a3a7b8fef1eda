#!/usr/bin/env bash
# Expects that the publisher that started last keeps the stream. A stream is closed and created again under its name. The first publisher
# starts from routes that it cached before that, and cannot reach the ledger. A standby starts 10 s later, and the partition ends.
# With CONTROL=1 the first publisher has no cached routes.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, re
from cluster import *

FIRST_GROUP_ID = 33000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    cluster.create_stream("scores")
    earlier = cluster.start_publisher("scores", "--data-directory", "state")
    earlier.write_lines(["earlier"])
    time.sleep(3)
    if earlier.close_input() != 0:
        raise SetupError("publish failed: " + earlier.read_log())
    cluster.run_command("stream", "close", "scores")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    with open(os.path.join(cluster.directory, "devnet/genesis.json")) as genesis_file:
        cluster.block_connections(FIRST_GROUP_ID, [int(port) for port in re.findall(r"127\.0\.0\.1:(\d+)", genesis_file.read())])
    first = cluster.start_publisher("scores", "--data-directory", "empty-state" if IS_CONTROL else "state", group_id=FIRST_GROUP_ID)
    time.sleep(10)
    standby = cluster.start_publisher("scores")
    standby.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 20, "the standby's first line")
    time.sleep(3)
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
