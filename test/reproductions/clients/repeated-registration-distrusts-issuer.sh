#!/usr/bin/env bash
# Expects that a stream's URL trusts an issuer with the current service key. That key has replaced another. The issuer is cut off from the
# ledger, `sponsor register` is repeated with the same key, and the URL is printed. With CONTROL=1 the command is not repeated.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS = range(7404, 7410)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    cluster.create_stream("scores")
    cluster.sponsor.stop()
    os.remove(os.path.join(cluster.directory, "devnet/service.key"))
    registration = ["sponsor", "register", "--service", cluster.run_command("key", "generate", "devnet/service.key"), "--issuer", "127.0.0.1:7401"]
    cluster.run_command(*registration)
    cluster.start_sponsor()
    cluster.wait_for_ready(9600)
    time.sleep(3)
    cluster.publish_lines("scores", ["first"])
    cluster.block_connections(cluster.sponsor.group_id, LEDGER_PORTS)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_command(*registration)
    subscriber = cluster.start_subscriber(cluster.run_command("stream", "url", "scores"), "--latest", "--count", "1")
    exit_code = subscriber.wait_for_exit(40)
    return exit_code != 0, "subscribe exited with %s: %s" % (exit_code, subscriber.read_log().splitlines()[-1][:110])

run_scenario(check_promise)
PYTHON
