#!/usr/bin/env bash
# Expects that a subscription ends after its stream is closed, without the ledger. The subscriber is paused while the stream is
# closed. Five seconds later, when the issuer and the relays know of it, all ledger nodes stop and the subscriber continues.
# CONTROL=1 keeps the ledger running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    cluster.publish_lines("scores", ["last"])
    wait_until(lambda: subscriber.messages, 20, "the line")
    subscriber.send_signal(signal.SIGSTOP)
    cluster.run_command("stream", "close", "scores")
    time.sleep(5)
    for node in [] if IS_CONTROL else cluster.ledger_nodes.values():
        node.stop(signal.SIGKILL)
    subscriber.send_signal(signal.SIGCONT)
    exit_code = subscriber.wait_for_exit(60)
    print(subscriber.read_log()[-600:])
    return exit_code != 4, "60 s later the exit code of subscribe is %s, expected 4" % exit_code

run_scenario(check_promise)
PYTHON
