#!/usr/bin/env bash
# The bug is distant-page-fails-to-open in journal/bugs. CONTROL=1 has a round trip of 50 ms. Needs chromium and `npm run build`.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from page import *
from delay import delay_connections

STREAM_COUNT, ROUND_TRIP_S = int(os.environ.get("STREAM_COUNT", 240)), 0.05 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_S", 0.25))


def run_test():
    cluster = Cluster(epoch="600s")
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    import_streams(cluster, names)
    cluster.start_publisher("scores/*").confirm_messages([{"stream": name, "payload": "0-0"} for name in names])
    delay_connections(cluster, PAGE_GROUP, ROUND_TRIP_S, [7402, *get_relay_ports(*cluster.relays)])
    events = start_page(cluster, """printEvent({kind: "start"});
        await library.Watchlist.open({...options, streamNames: %s}); printEvent({kind: "open"});""" % json.dumps(names))
    wait_until(lambda: len(events) > 1, 240, "result of Watchlist.open")
    return events[1]["kind"] != "open", "after %.0f s, Watchlist.open of %d streams gives: %s" % (
        events[1]["time"] - events[0]["time"], STREAM_COUNT, events[1].get("error", "success"))


run_scenario(run_test)
EOF
