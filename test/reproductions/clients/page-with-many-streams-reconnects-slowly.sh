#!/usr/bin/env bash
# Expects that a page's subscriptions continue within 20 s once the relays are reachable again. A page in Chromium has STREAM_COUNT (60)
# subscriptions, and its connections to the relays are refused for OUTAGE_S (60) seconds. With CONTROL=1 the outage lasts 2 s.
# Needs chromium, and `npm run build` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import http.server, statistics
from cluster import *

STREAM_COUNT = int(os.environ.get("STREAM_COUNT", 60))
OUTAGE_S = 2 if IS_CONTROL else int(os.environ.get("OUTAGE_S", 60))
MAX_DELAY_S = 20
BUNDLE_PATH = os.environ.get("BUNDLE", "web/subscriber/dist/subscriber.js")
PAGE = """<script type="module">
import { Subscription } from "/subscriber.js";
const report = { payloads: {}, handshakeMs: [] };
window.WebSocket = class extends WebSocket {
  constructor(url, protocol) {
    super(url, protocol);
    const startedAt = performance.now();
    this.addEventListener("open", () => report.handshakeMs.push(performance.now() - startedAt));
  }
};
setInterval(() => fetch("/", { method: "POST", body: JSON.stringify(report) }), 300);
%s.forEach(async (streamName) => {
  const subscription = await Subscription.open({ issuerUrl: "http://127.0.0.1:7402", streamName, token: "%s" });
  for await (const { payload } of subscription) report.payloads[streamName] = new TextDecoder().decode(payload);
});
</script>"""

def serve_page(page: str, report: dict) -> str:
    """Returns the page's URL. Each POST updates report."""
    with open(BUNDLE_PATH) as bundle_file:
        bundle = bundle_file.read()

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def do_GET(self) -> None:
            body, content_type = (bundle, "text/javascript") if self.path == "/subscriber.js" else (page, "text/html")
            self.send_response(200)
            self.send_header("Content-Type", content_type)
            self.end_headers()
            self.wfile.write(body.encode())

        def do_POST(self) -> None:
            report.update(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), PageHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "http://127.0.0.1:%d/" % server.server_port

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s", sponsor_flags=["--browser-listen-address", "127.0.0.1:7402"])
    names, report = ["s%d" % index for index in range(STREAM_COUNT)], {"payloads": {}}
    with open(cluster.directory + "/streams.csv", "w") as csv_file:
        csv_file.write("name,pay_per_epoch,funding\n" + "".join(name + ",50,5000\n" for name in names[1:]))
    cluster.run_command("stream", "import", "streams.csv")
    url = cluster.create_stream(names[0])
    publishers = [cluster.start_publisher(name) for name in names]
    page_url = serve_page(PAGE % (json.dumps(names), cluster.run_command("sponsor", "token", "alice", "s*")), report)
    browser = Process(cluster, "chromium", ["chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
                                            "--remote-debugging-port=0", "--user-data-dir=" + cluster.directory + "/profile", page_url])
    command = cluster.start_subscriber(url, "--websocket", group_id=browser.group_id).wait_for_start()

    def publish_payload(payload: str, timeout_s: float) -> dict[str, int]:
        """Publishes every second until all streams have arrived. Returns the delay in seconds of each, and of "command"."""
        start_time, delays = time.time(), {}
        while len(delays) <= STREAM_COUNT and time.time() < start_time + timeout_s:
            for publisher in publishers:
                publisher.write_lines([payload])
            time.sleep(1)
            for name, last_payload in [*report["payloads"].items(), *(("command", last) for last in command.list_payloads()[-1:])]:
                if last_payload == payload:
                    delays.setdefault(name, round(time.time() - start_time))
        return delays

    if len(publish_payload("before", 30)) <= STREAM_COUNT:
        raise SetupError("the page has not received every stream: %s" % report)
    cluster.run_nft("add rule inet faults rules ct mark %d meta l4proto tcp ct original proto-dst 7410-7419 reject with tcp reset" % browser.group_id)
    if publish_payload("during", OUTAGE_S):
        raise SetupError("a message arrived during the outage")
    handshake_count = len(report["handshakeMs"])
    cluster.unblock_all()
    delays = publish_payload("after", 400)
    browser.stop()
    print("delay of the subscribe command, in s:", delays.pop("command"))
    print("delays of the page, in s:", sorted(delays.values()))
    print("median handshake after the outage, in ms: %.0f" % statistics.median(report["handshakeMs"][handshake_count:] or [0]))
    late_count = STREAM_COUNT - sum(delay <= MAX_DELAY_S for delay in delays.values())
    return late_count > 0, "%d of %d subscriptions were stalled %d s after an outage of %d s" % (late_count, STREAM_COUNT, MAX_DELAY_S, OUTAGE_S)

run_scenario(check_promise)
PYTHON
