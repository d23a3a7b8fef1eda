#!/usr/bin/env bash
# The bug is silent-issuer-stops-listings in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

SUBSCRIBER_COUNT = 8


def run_test():
    cluster = Cluster()
    cluster.register_issuers(0, 1)
    cluster.start_sponsor(index=1)
    cluster.wait_for_ready(9601)
    cluster.create_stream("scores/1")
    url = cluster.run_command("stream", "url", "scores/*")
    subscribers = [cluster.start_subscriber(url, "--timeout", os.environ.get("TIMEOUT", "4s")) for _ in range(SUBSCRIBER_COUNT)]
    for subscriber in subscribers:
        subscriber.wait_for_start()
    if not IS_CONTROL:
        cluster.sponsors[1].send_signal(signal.SIGSTOP)
    time.sleep(5)
    cluster.create_stream("scores/2")
    cluster.publish_messages("scores/2", ["goal"])
    wait_until(lambda: all(subscriber.lines for subscriber in subscribers), 60)
    failed = [subscriber for subscriber in subscribers if not subscriber.lines]
    if failed:
        log_message(failed[0].read_log())
    return bool(failed), "%d of %d watchlists lack the new stream's message after 60 s" % (len(failed), SUBSCRIBER_COUNT)


run_scenario(run_test)
EOF
