#!/usr/bin/env bash
# Expects that a reader of 4 MB/s slows the publisher of a 40 MB burst at 9 MB/s, and loses nothing. The relays have the
# default history_mib, and also carry 1,100 quiet streams that have sent 260 kB each. With CONTROL=1 those have sent 20 kB.
# Needs Go.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

QUIET_STREAM_COUNT, LINE_COUNT = 1100, 4000

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    program = os.path.join(cluster.directory, "busy_stream_publisher")
    subprocess.run(["go", "build", "-o", program, os.path.join(os.environ["PYTHONPATH"], "busy_stream_publisher.go")], check=True)
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as stream_list:
        stream_list.write("name,pay_per_epoch,funding\n" + "".join("quiet-%d,5,100\n" % index for index in range(QUIET_STREAM_COUNT)))
    cluster.run_command("stream", "import", "streams.csv")
    cluster.create_stream("busy")
    time.sleep(3)
    publisher = Process(cluster, "publisher", [program, "-quiet-streams", str(QUIET_STREAM_COUNT), "-quiet-messages", "5" if IS_CONTROL else "65", "-rate", "1"])
    if publisher.wait_for_exit(200) != 0:
        raise SetupError("the publisher of the quiet streams failed: " + publisher.read_log()[-2000:])
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9501/metrics", timeout=5) as metrics:
        log_message([line for line in metrics.read().decode().splitlines() if "history" in line and not line.startswith("#")])
    subscriber = cluster.start_subscriber(cluster.create_stream("scores"), byte_rate=4e6).wait_for_start()
    burst, started_at = cluster.start_publisher("scores"), time.time()
    for index in range(LINE_COUNT):
        burst.write_lines(["line-%d %s" % (index, "x" * 10000)])
        time.sleep(0.001)
    if burst.close_input() != 0:
        raise SetupError("publish failed: " + burst.read_log())
    log_message("publish took %.1f s" % (time.time() - started_at))
    wait_until(lambda: subscriber.list_payloads()[-1:] == ["line-%d" % (LINE_COUNT - 1)], 60, "the last line")
    return len(subscriber.messages) < LINE_COUNT, "the subscriber got %d of %d confirmed lines and %d gaps" % (
        len(subscriber.messages), LINE_COUNT, len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
