#!/usr/bin/env bash
# Expects that a backup takes over in about a second, which polling shows within 3 s.
# A page in Chromium has STREAM_COUNT (30) subscriptions on five relays behind one proxy.
# The proxy loses its path to relay 1, and relay 2 is killed OUTAGE_S (250) seconds later. With CONTROL=1 it is killed after 2 s.
# Needs chromium, and `npm run build` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, http.server, re, socket, socketserver, statistics
from cluster import *
from delay_proxy import copy_bytes

STREAM_COUNT = int(os.environ.get("STREAM_COUNT", 30))
OUTAGE_S = 2 if IS_CONTROL else int(os.environ.get("OUTAGE_S", 250))
MAX_DELAY_S = 3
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

class ProxyHandler(socketserver.BaseRequestHandler):
    """Forwards a connection to the port that is its request's path."""

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            if path := re.match(rb"\w+ /(\d+)", self.request.recv(64, socket.MSG_PEEK)):
                with socket.create_connection(("127.0.0.1", int(path[1]))) as relay:
                    threading.Thread(target=copy_bytes, args=(self.request, relay, 0), daemon=True).start()
                    copy_bytes(relay, self.request, 0)

def start_proxy(cluster: Cluster) -> None:
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
    server.daemon_threads = True
    server.socket.listen(512)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for relay_id in cluster.relays:
        cluster.run_command("relay", "update", "--relay-id", relay_id, "--owner-key", "devnet/owner.key",
                            "--websocket-url", "ws://127.0.0.1:%d/%d" % (server.server_address[1], get_relay_ports(relay_id)[1]))

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s", sponsor_flags=["--browser-listen-address", "127.0.0.1:7402"])
    start_proxy(cluster)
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
    cluster.run_nft("add rule inet faults rules tcp dport %d reject with tcp reset" % get_relay_ports(1)[1])
    kill_time = time.time() + OUTAGE_S
    while time.time() < kill_time:
        if len(publish_payload(str(time.time()), 20)) <= STREAM_COUNT:
            raise SetupError("a stream stalled before the second fault")
    handshake_count = len(report["handshakeMs"])
    cluster.relays[2].stop(signal.SIGKILL)
    delays = publish_payload("after", int(os.environ.get("TIMEOUT_S", 60)))
    browser.stop()
    print("delay of the subscribe command, in s:", delays.pop("command"))
    print("delays of the page, in s:", sorted(delays.values()))
    print("median handshake after the kill, in ms: %.0f" % statistics.median(report["handshakeMs"][handshake_count:] or [0]))
    late_count = STREAM_COUNT - sum(delay <= MAX_DELAY_S for delay in delays.values())
    return late_count > 0, "%d of %d subscriptions were stalled %d s after the kill, and %d until the end" % (late_count, STREAM_COUNT, MAX_DELAY_S, STREAM_COUNT - len(delays))

run_scenario(check_promise)
PYTHON
