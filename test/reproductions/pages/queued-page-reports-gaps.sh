#!/usr/bin/env bash
# The bug is queued-page-reports-gaps in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from concurrent.futures import ThreadPoolExecutor
import access
from access import *

STREAM_COUNT, HANDSHAKE_DELAY_S = int(os.environ.get("COUNT", 60)), 0 if IS_CONTROL else float(os.environ.get("DELAY", 0.1))
access.PAGE_HTML = PAGE_HTML.replace(b"{ Subscription }", b"{ Subscription, Watchlist }").replace(b"const records", b"window.Watchlist = Watchlist; const records")


def run_test():
    cluster, names = AccessCluster(epoch="600s"), ["scores/%d" % index for index in range(STREAM_COUNT)]
    for relay_id in cluster.relays:
        start_websocket_proxy(8200 + relay_id, HANDSHAKE_DELAY_S)
        cluster.run_command("relay", "update", "--relay-id", relay_id, "--owner-key", "devnet/owner.key", "--websocket-url",
                            "ws://127.0.0.1:%d/%d" % (8200 + relay_id, get_relay_ports(relay_id)[1]))
    with ThreadPoolExecutor(10) as executor:
        list(executor.map(cluster.create_stream, names))
    subprocess.run([BINARY, "publish", "scores/*", "--with-subjects", "--retain", "-c", "devnet/streamjury.toml"], cwd=cluster.directory,
                   input="".join("%s goals 0-0\n" % name for name in names), text=True, capture_output=True, check=True)
    counts = Page(cluster).evaluate_expression("""(async () => {
      const startTime = Date.now(), counts = {};
      const watchlist = await Watchlist.open({ issuerUrl: "%s", token, streamNames: ["scores/*"], startAtLatest: true });
      setTimeout(() => watchlist.close(), 60000);
      for await (const { kind } of watchlist) {
        counts[kind] = (counts[kind] ?? 0) + 1;
        if (counts.live === %d) break;
      }
      return { ...counts, durationMs: Date.now() - startTime };
    })()""" % (get_browser_url(), STREAM_COUNT))
    return "gap" in counts or counts.get("message") != STREAM_COUNT, "events of %d streams on healthy relays: %s" % (STREAM_COUNT, counts)


run_scenario(run_test)
EOF
