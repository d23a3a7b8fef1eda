#!/usr/bin/env bash
# A publisher of 3,000 streams has a round trip of 0.6 s to the ledger. Expects that it confirms a line for each hundredth stream,
# and exits with 0, within 70 s. CONTROL=1 adds no delay.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *
from delay import delay_connections

STREAM_COUNT, PUBLISHER_GROUP = 3000, 20001


def run_test():
    cluster = Cluster(epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as table:
        table.write("name,pay_per_epoch,funding\n" + "".join("%s,500,10000\n" % name for name in names))
    cluster.run_command("stream", "import", "streams.csv", "--timeout", "100s")
    time.sleep(8)  # The streams get their relays.
    if not IS_CONTROL:
        delay_connections(cluster, PUBLISHER_GROUP, 0.6, LEDGER_PORTS)
    started_at, publisher = time.time(), cluster.start_publisher("scores/*", group_id=PUBLISHER_GROUP)
    publisher.write_messages([dict(stream=name, payload="1-0") for name in names[99::100]])
    exit_code = publisher.close_input(200)
    elapsed_s = time.time() - started_at
    return exit_code != 0 or elapsed_s > 70, "publish exited with %s after %.0f s, and confirmed %d of %d lines" % (
        exit_code, elapsed_s, sum("sequence" in line for line in publisher.lines), len(publisher.sent))


run_scenario(run_test)
EOF
