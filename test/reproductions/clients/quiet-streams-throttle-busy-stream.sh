#!/usr/bin/env bash
# Expects that Publish accepts 1,000 messages/s of 2 kB on a stream that declares 2,000, with healthy relays and no
# subscriber. The same publisher has sent 10 messages of 4 kB to each of 4,000 other streams, and all are confirmed.
# With CONTROL=1 it has sent one message to each. Needs Go.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

QUIET_STREAM_COUNT, OFFERED_RATE = 4000, 1000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    program = os.path.join(cluster.directory, "busy_stream_publisher")
    subprocess.run(["go", "build", "-o", program, os.path.join(os.environ["PYTHONPATH"], "busy_stream_publisher.go")], check=True)
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as stream_list:
        stream_list.write("name,pay_per_epoch,funding\n" + "".join("quiet-%d,5,100\n" % index for index in range(QUIET_STREAM_COUNT)))
    cluster.run_command("stream", "import", "streams.csv")
    cluster.create_stream("busy", "--declared-messages-per-s", 2 * OFFERED_RATE)
    time.sleep(3)
    publisher = Process(cluster, "publisher", [
        program, "-quiet-streams", str(QUIET_STREAM_COUNT), "-quiet-messages", "1" if IS_CONTROL else "10", "-rate", str(OFFERED_RATE)])
    if publisher.wait_for_exit(260) != 0:
        raise SetupError("the publisher failed: " + publisher.read_log()[-2000:])
    accepted_rate = int(publisher.read_log().split("accepted_per_s=")[1].split()[0])
    return accepted_rate < 0.7 * OFFERED_RATE, "Publish accepted %d of %d messages/s" % (accepted_rate, OFFERED_RATE)

run_scenario(check_promise)
PYTHON
