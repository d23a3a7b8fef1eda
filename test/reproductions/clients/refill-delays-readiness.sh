#!/usr/bin/env bash
# One stream of RELAY_COUNT relays has a publisher that was killed. Expects that a restarted relay, whose peers all answer, is ready within 20 s.
# CONTROL=1 lets the publisher close.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

RELAY_COUNT, TIMEOUT_S = int(os.environ.get("RELAY_COUNT", 12)), int(os.environ.get("TIMEOUT_S", 60))


def read_readiness(port):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:%d/readyz" % port, timeout=2).status, ""
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode().strip()
    except OSError as error:
        return 0, str(error)


def run_test():
    cluster = Cluster(relay_count=RELAY_COUNT, epoch="600s")
    cluster.create_stream("quotes", "--relay-count", RELAY_COUNT)
    publisher = cluster.start_publisher("quotes")
    publisher.confirm_messages([retain_value("price", "1")])
    time.sleep(2)
    publisher.stop(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    cluster.relays[1].stop()
    cluster.start_relay(1)
    started_at = time.time()
    wait_until(lambda: read_readiness(9501)[0] == 200, TIMEOUT_S)
    elapsed_s = time.time() - started_at
    return elapsed_s > 20, "%.0f s after its start, the relay's /readyz is %d %s" % (elapsed_s, *read_readiness(9501))


run_scenario(run_test)
EOF
