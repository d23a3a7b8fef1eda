#!/usr/bin/env bash
# Expects that one frozen relay behind a shared proxy delays a page's subscription by about a second. The page is served with
# Cross-Origin-Embedder-Policy: require-corp, and opens five subscriptions in turn, which get different primaries.
# CONTROL=1 omits that header. Needs chromium and `npm run build` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, http.server, socket, socketserver
from cluster import *
from delay_proxy import copy_bytes

BUNDLE = os.environ.get("BUNDLE", "web/subscriber/dist/subscriber.js")
PAGE = """<script type="module">
import { Subscription } from "/subscriber.js";
const durations = [];
for (let index = 0; index < 5; index++) {
  const startTime = Date.now();
  await Subscription.open({ issuerUrl: "http://127.0.0.1:7402", streamName: "scores", token: %s });
  durations.push((Date.now() - startTime) / 1000);
}
fetch("/", { method: "POST", body: JSON.stringify(durations) });
</script>"""

def start_server(server: socketserver.ThreadingMixIn) -> None:
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()

class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError):
            if request := self.request.recv(65536):
                path = request.split()[1]
                with socket.create_connection(("127.0.0.1", int(path[1:]))) as relay:
                    relay.sendall(request.replace(path, b"/", 1))
                    threading.Thread(target=copy_bytes, args=(self.request, relay, 0), daemon=True).start()
                    copy_bytes(relay, self.request, 0)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(5, "600s", ["--browser-listen-address", "127.0.0.1:7402"])
    results = []
    with open(os.path.join(cluster.directory, "devnet/token")) as token_file, open(BUNDLE) as bundle_file:
        page, bundle = PAGE % json.dumps(token_file.read()), bundle_file.read()

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_script = self.path == "/subscriber.js"
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
            if not IS_CONTROL:
                self.send_header("Cross-Origin-Embedder-Policy", "require-corp")
            self.end_headers()
            self.wfile.write((bundle if is_script else page).encode())

        def do_POST(self) -> None:
            results.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

        def log_message(self, *_: object) -> None:
            pass

    start_server(http.server.ThreadingHTTPServer(("127.0.0.1", 8000), PageHandler))
    start_server(socketserver.ThreadingTCPServer(("127.0.0.1", 8200), ProxyHandler))
    for relay_id in cluster.relays:
        cluster.run_command("relay", "update", "--relay-id", relay_id, "--owner-key", "devnet/owner.key", "--websocket-url",
                            "ws://127.0.0.1:8200/%d" % get_relay_ports(relay_id)[1])
    observer = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", 5)).wait_for_start()
    cluster.start_publisher("scores").write_lines(["first"])
    wait_until(lambda: observer.messages, 20, "the first line")
    observer.stop()
    cluster.relays[5].send_signal(signal.SIGSTOP)
    Process(cluster, "chromium", ["chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--remote-debugging-port=0",
                                  "--user-data-dir=" + os.path.join(cluster.directory, "profile"), "http://127.0.0.1:8000/"])
    wait_until(lambda: results, 120, "the page's result")
    return max(results[0]) > 4, "the subscriptions opened after %s s" % results[0]

run_scenario(check_promise)
PYTHON
