#!/usr/bin/env bash
# Expects that a subscriber of a closed stream gets the remaining messages. While the subscriber is paused, the publisher key is
# replaced, a line is confirmed, the stream closes, and the service key is replaced. The issuer keeps its data directory.
# CONTROL=1 restarts the issuer with the same service key.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
    cluster.publish_lines("scores", ["first"])
    wait_until(lambda: subscriber.messages, 20, "the first line")
    subscriber.send_signal(signal.SIGSTOP)
    cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next-publisher.key"))
    cluster.publish_lines("scores", ["second"], key="next-publisher.key")
    cluster.run_command("stream", "close", "scores")
    time.sleep(3)
    if not IS_CONTROL:
        service_key = cluster.run_command("key", "generate", "next-service.key")
        cluster.run_command("sponsor", "register", "--service", service_key, "--issuer", "127.0.0.1:7401", "--sentinel", "127.0.0.1:7403")
        os.replace(os.path.join(cluster.directory, "next-service.key"), os.path.join(cluster.directory, "devnet/service.key"))
    cluster.sponsor.stop()
    cluster.start_sponsor()
    cluster.wait_for_ready(9600)
    subscriber.send_signal(signal.SIGCONT)
    exit_code = subscriber.wait_for_exit(60)
    time.sleep(1)
    payloads = subscriber.list_payloads()
    return "second" not in payloads, "the subscriber got %s and %d gaps, and exited with %s" % (payloads, len(subscriber.list_gaps()), exit_code)

run_scenario(check_promise)
PYTHON
