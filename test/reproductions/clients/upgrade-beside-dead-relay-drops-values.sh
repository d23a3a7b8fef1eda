#!/usr/bin/env bash
# A network runs RELEASE_BINARY, the streamjury of 77964582. A publisher crashes, one of five relays dies, and the others are upgraded one by one.
# Expects that a successor keeps the last values. CONTROL=1 leaves the fifth relay running.
[ -x "${RELEASE_BINARY:-}" ] || { echo "set RELEASE_BINARY to the streamjury of 77964582"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
import cluster as cluster_module
from cluster import *

STREAM_COUNT = 5


def run_test():
    cluster_module.BINARY = os.environ["RELEASE_BINARY"]
    cluster = Cluster(epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    url = [cluster.create_stream(name) for name in names][0].replace(names[0], "scores/*")
    publisher = cluster.start_publisher("scores/*", "--data-directory", "state")
    publisher.confirm_messages([retain_value("score", "1-0", stream=name) for name in names])
    time.sleep(2)
    publisher.stop(signal.SIGKILL)
    if not IS_CONTROL:
        cluster.relays[5].stop(signal.SIGKILL)
    cluster_module.BINARY = BINARY
    for relay_id in (1, 2, 3, 4):
        cluster.restart_relay(relay_id)
    successor = cluster.publish_messages("scores/*", [dict(stream=name, payload="next") for name in names], "--data-directory", "state")
    value_count = cluster.read_last_values(url, expected_count=2 * STREAM_COUNT, timeout_s=10).list_payloads().count("1-0")
    return value_count < STREAM_COUNT, "--latest has the confirmed value of %d of %d streams; the successor logged %d warnings about values" % (
        value_count, STREAM_COUNT, successor.read_log().count("retained values"))


run_scenario(run_test)
EOF
