#!/usr/bin/env bash
# Expects that a page on a slow path opens a subscription in about one handshake. No process fails. All relays' WebSocket URLs are
# paths of one reverse proxy, which delays each handshake by HANDSHAKE_S (default 1.8, three round trips of a satellite link).
# CONTROL=1 gives each relay its own proxy port, with the same delay. Needs chromium and `npm run build` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, http.server, socket, socketserver
from cluster import *

HANDSHAKE_S, RELAY_COUNT = float(os.environ.get("HANDSHAKE_S", 1.8)), int(os.environ.get("RELAY_COUNT", 5))
BUNDLE = os.environ.get("BUNDLE", "web/subscriber/dist/subscriber.js")
PAGE = """<script type="module">
import { Subscription } from "/subscriber.js";
const startTime = Date.now();
const error = await Subscription.open({ issuerUrl: "http://127.0.0.1:7402", streamName: "scores", token: %s }).then(() => "", String);
fetch("/", { method: "POST", body: JSON.stringify([(Date.now() - startTime) / 1000, error]) });
</script>"""

def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)

def start_server(server: socketserver.ThreadingMixIn) -> None:
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(RELAY_COUNT, "600s", ["--browser-listen-address", "127.0.0.1:7402"])
    handshakes, results = [], []
    with open(os.path.join(cluster.directory, "devnet/token")) as token_file, open(BUNDLE) as bundle_file:
        page, bundle = PAGE % json.dumps(token_file.read()), bundle_file.read()

    class ProxyHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            if request := self.request.recv(65536):
                path = request.split()[1]
                handshakes.append(path)
                time.sleep(HANDSHAKE_S)
                with socket.create_connection(("127.0.0.1", int(path[1:]))) as relay:
                    relay.sendall(request.replace(path, b"/", 1))
                    threading.Thread(target=copy_bytes, args=(self.request, relay), daemon=True).start()
                    copy_bytes(relay, self.request)

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_script = self.path == "/subscriber.js"
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
            self.end_headers()
            self.wfile.write((bundle if is_script else page).encode())

        def do_POST(self) -> None:
            results.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

        def log_message(self, *_: object) -> None:
            pass

    start_server(http.server.ThreadingHTTPServer(("127.0.0.1", 8000), PageHandler))
    for relay_id in cluster.relays:
        start_server(socketserver.ThreadingTCPServer(("127.0.0.1", 8200 + relay_id), ProxyHandler))
        cluster.run_command("relay", "update", "--relay-id", relay_id, "--owner-key", "devnet/owner.key", "--websocket-url",
                            "ws://127.0.0.1:%d/%d" % (8200 + (relay_id if IS_CONTROL else 1), get_relay_ports(relay_id)[1]))
    observer = cluster.start_subscriber(cluster.create_stream("scores", "--relay-count", RELAY_COUNT)).wait_for_start()
    cluster.start_publisher("scores").write_lines(["first"])
    wait_until(lambda: observer.messages, 20, "the first line")
    Process(cluster, "chromium", ["chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--remote-debugging-port=0",
                                  "--user-data-dir=" + os.path.join(cluster.directory, "profile"), "http://127.0.0.1:8000/"])
    wait_until(lambda: results, 120, "the page's result")
    duration_s, error = results[0]
    return bool(error) or duration_s > 3 * HANDSHAKE_S, "open took %.1f s and %d handshakes; error: %r" % (duration_s, len(handshakes), error)

run_scenario(check_promise)
PYTHON
