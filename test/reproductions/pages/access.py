"""Adds issuers, tokens, a JWKS provider, a reverse proxy and a Chromium page to the network of cluster.py."""
import base64, fcntl, hashlib, hmac, http.server, socket, socketserver, ssl, urllib.error
from cluster import *


def get_issuer_port(index):
    return 7401 if index == 0 else 7300 + 2 * index


def get_browser_url(index=0):
    return "http://127.0.0.1:%d" % (get_issuer_port(index) + 1)


def encode_base64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def encode_token(header, claims, sign_bytes):
    signed = ".".join(encode_base64(json.dumps(part).encode()) for part in (header, claims))
    return signed + "." + encode_base64(sign_bytes(signed.encode()))


def measure_longest_stall(record):
    arrival_times = record["arrivalTimes"] + [time.time()]
    return max((later - earlier for earlier, later in zip(arrival_times, arrival_times[1:])), default=float("inf"))


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def start_http_server(port, handle_request, tls_context=None, host="127.0.0.1"):
    """handle_request takes the request and returns (status, headers, body). The body is bytes or an iterable of bytes."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_answer(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = handle_request(self)
            try:
                self.send_response(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                for chunk in [body] if isinstance(body, bytes) else body:
                    self.wfile.write(chunk)
            except OSError:
                pass  # The client has closed the connection.
        do_GET = do_POST = do_OPTIONS = send_answer

        def log_message(self, *_):
            pass
    server = http.server.ThreadingHTTPServer((host, port), Handler)
    if tls_context:
        server.socket = tls_context.wrap_socket(server.socket, server_side=True)
    start_thread(server.serve_forever)


def start_websocket_proxy(port, handshake_delay_s=0):
    """Forwards each connection to the loopback port that is the path of its request."""
    def copy_bytes(source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            head = self.request.recv(65536)
            time.sleep(handshake_delay_s)
            if head:
                with socket.create_connection(("127.0.0.1", int(head.split()[1][1:]))) as upstream:
                    upstream.sendall(head)
                    start_thread(copy_bytes, upstream, self.request)
                    copy_bytes(self.request, upstream)
    server = socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler)
    server.daemon_threads = True
    server.socket.listen(256)
    start_thread(server.serve_forever)


class AccessCluster(Cluster):
    def start_sponsor(self, **options):
        self.sponsor = self.start_issuer(0, **options)

    def start_issuer(self, index, service_key="devnet/service.key", flags=("--token-secret", "devnet/token.secret")):
        port = get_issuer_port(index)
        sentinel_flags = ["--sentinel-listen-address", "127.0.0.1:7403"] if index == 0 else []
        return self.start_daemon("sponsor" if index == 0 else "sponsor-%d" % index, [
            "sponsor", "run", "--service-key", service_key, "--issuer-index", str(index), "--issuer-listen-address", "127.0.0.1:%d" % port,
            "--browser-listen-address", "127.0.0.1:%d" % (port + 1), *sentinel_flags, *flags], 9600 + index, 12000 + index)

    def restart_sponsor(self, **options):
        self.sponsor.stop()
        self.start_sponsor(**options)
        self.wait_for_ready(9600)

    def get_public_key(self, path):
        return self.run_command("key", "show" if os.path.exists(os.path.join(self.directory, path)) else "generate", path)

    def register_issuers(self, issuer_count, service_key="devnet/service.key"):
        self.run_command("sponsor", "register", "--service", self.get_public_key(service_key), "--sentinel", "127.0.0.1:7403",
                         "--issuer", ",".join("127.0.0.1:%d" % get_issuer_port(index) for index in range(issuer_count)))

    def add_second_issuer(self, **options):
        self.register_issuers(2)
        self.second_issuer = self.start_issuer(1, **options)
        self.wait_for_ready(9601)

    def read_file(self, path):
        with open(os.path.join(self.directory, path)) as input_file:
            return input_file.read().strip()

    def write_token(self, token, path="devnet/token"):
        with open(os.path.join(self.directory, "token.next"), "w") as token_file:
            token_file.write(token)
        os.replace(token_file.name, os.path.join(self.directory, path))

    def create_token(self, **claims):
        secret = self.read_file("devnet/token.secret").encode()
        return encode_token({"alg": "HS256", "typ": "JWT"}, claims, lambda data: hmac.digest(secret, data, hashlib.sha256))

    def run_subscribe(self, url, token, timeout_s=15):
        """Returns the exit code and the last log line of `subscribe --count 1`."""
        self.write_token(token)
        subscriber = self.start_subscriber(url, "--count", "1", "--timeout", "%ds" % timeout_s)
        return subscriber.wait_for_exit(timeout_s + 15), subscriber.read_log().strip().splitlines()[-1]

    def call_issuer(self, method, body, index=0):
        """Returns the JSON answer, or the JSON error, of a method of IssuerService."""
        request = urllib.request.Request(get_browser_url(index) + "/streamjury.v1.IssuerService/" + method, json.dumps(body).encode(), {"Content-Type": "application/json"})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10))
        except urllib.error.HTTPError as error:
            return {"code": "unimplemented"} if error.code == 404 and error.headers.get_content_type() != "application/json" else json.load(error)

    def request_ticket(self, stream_name, token, index=0):
        """Returns the issuer's JSON result for a new subscriber key. Raises SetupError if the issuer rejects the wire version."""
        body = {"streamName": stream_name, "token": token, "subscriberKey": base64.b64encode(os.urandom(32)).decode()}
        answer = self.call_issuer("IssueTickets", {"wireVersion": 3, "requests": [body]}, index)
        if answer.get("code") == "unimplemented":  # Wire version 2 has only IssueTicket.
            answer = self.call_issuer("IssueTicket", {"wireVersion": 2, **body}, index)
        if "wire version" in answer.get("message", ""):
            raise SetupError("request_ticket: " + answer["message"])
        return answer.get("results", [answer])[0]

    def start_ticker(self, stream_name, **options):
        """Starts a publisher that sends the Unix time 20 times a second until its input is closed."""
        publisher = self.start_publisher(stream_name, **options)
        def write_times():
            try:
                while True:
                    publisher.write_lines(["%.3f" % time.time()])
                    time.sleep(0.05)
            except (OSError, ValueError):
                pass
        start_thread(write_times)
        return publisher


class LoginProvider:
    """Serves a JWKS over HTTPS, with a certificate that processes started later trust, and signs RS256 tokens."""
    URL = "https://localhost:7500/jwks.json"
    FLAGS = ("--token-jwks-url", URL, "--token-issuer", "login", "--token-audience", "streams")

    def __init__(self, cluster):
        self.directory, self.keys, self.fetch_count = cluster.directory, [], 0
        self.run_openssl("req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=localhost -addext subjectAltName=DNS:localhost")
        os.environ["SSL_CERT_FILE"] = os.path.join(self.directory, "tls.pem")
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls_context.load_cert_chain(os.environ["SSL_CERT_FILE"], os.path.join(self.directory, "tls.key"))
        self.create_answer = self.encode_keys
        start_http_server(7500, self.handle_request, tls_context)

    def run_openssl(self, arguments, data=b""):
        return subprocess.run(["openssl", *arguments.split()], cwd=self.directory, input=data, capture_output=True, check=True).stdout

    def handle_request(self, _):
        self.fetch_count += 1
        return self.create_answer()

    def encode_keys(self):
        return 200, {"Content-Type": "application/json"}, json.dumps({"keys": self.keys}).encode()

    def generate_key(self, key_id):
        self.run_openssl("genrsa -out %s.pem 2048" % key_id)
        modulus = bytes.fromhex(self.run_openssl("rsa -in %s.pem -noout -modulus" % key_id).decode().strip().split("=")[1])
        return {"kty": "RSA", "alg": "RS256", "use": "sig", "kid": key_id, "n": encode_base64(modulus), "e": "AQAB"}

    def create_token(self, key_id, lifetime_s=3600, has_kid=True):
        claims = {"sub": "alice", "iss": "login", "aud": "streams", "streams": ["*"], "exp": int(time.time() + lifetime_s)}
        header = {"alg": "RS256", "typ": "JWT", **({"kid": key_id} if has_kid else {})}
        return encode_token(header, claims, lambda data: self.run_openssl("dgst -sha256 -sign %s.pem" % key_id, data))


PAGE_HTML = b"""<!doctype html><script type="module">
import { Subscription } from "./subscriber.js";
const records = (window.records = []);
// For each message the loop awaits readDelayMs, and computes for busyTimeMs.
window.readDelayMs = window.busyTimeMs = 0;
window.openSubscription = async (options) => {
  const record = { payloads: [], arrivalTimes: [], gaps: [], error: null };
  const describeError = (error) => `${error.name} ${error.reason ?? ""}: ${error.message}`;
  records.push(record);
  try {
    record.subscription = await Subscription.open({ onStatus() {}, token: () => window.token, ...options });
  } catch (error) {
    return (record.error = describeError(error));
  }
  (async () => {
    for await (const delivery of record.subscription) {
      if (delivery.kind === "gap") {
        record.gaps.push(`${delivery.after}..${delivery.through} isUncertain=${delivery.isUncertain} ${delivery.cause ?? ""}`);
        continue;
      }
      record.payloads.push(new TextDecoder().decode(delivery.payload).split(" ", 1)[0]);
      record.arrivalTimes.push(Date.now() / 1000);
      for (const endTime = performance.now() + busyTimeMs; performance.now() < endTime; );
      if (readDelayMs) await new Promise((resolve) => setTimeout(resolve, readDelayMs));
    }
  })().catch((error) => (record.error = describeError(error)));
  return null;
};
window.listRecords = () => records.map(({ subscription, ...record }) =>
  ({ ...record, state: subscription?.status.state, cause: subscription?.status.cause?.message ?? null, statistics: subscription?.statistics }));
</script>"""


class Page:
    """A tab of headless Chromium with web/subscriber, built from the checkout's source. Its connections have GROUP_ID."""
    GROUP_ID = 31000

    def __init__(self, cluster, flags=()):
        if not os.path.isdir("web/subscriber/node_modules"):
            raise SetupError("web/subscriber/node_modules is missing; run `npm ci` there, outside the network namespace")
        bundle = subprocess.run("node_modules/.bin/esbuild src/index.ts --bundle --minify --format=esm --target=es2022".split(),
                                cwd="web/subscriber", capture_output=True, check=True).stdout
        start_http_server(8000, lambda request: (200, {"Content-Type": "text/javascript"}, bundle) if request.path.endswith(".js")
                          else (200, {"Content-Type": "text/html"}, PAGE_HTML))
        self.cluster, self.command_id, self.unread, self.session_id = cluster, 0, b"", None
        # The DevTools protocol uses descriptors 3 and 4.
        self.process = Process(cluster, "chromium", [
            "sh", "-c", 'exec "$@" 3<&0 4>&1 0</dev/null 1>&2', "sh", os.environ.get("CHROMIUM", "chromium"), "--headless", "--no-sandbox", "--disable-gpu",
            "--no-proxy-server", "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage", "--remote-debugging-pipe",
            "--user-data-dir=" + os.path.join(cluster.directory, "chromium"), *flags],
            group_id=self.GROUP_ID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        atexit.register(self.send_signal, signal.SIGKILL)
        self.target_id = self.send_command("Target.createTarget", url="http://127.0.0.1:8000/")["targetId"]
        self.session_id = self.send_command("Target.attachToTarget", targetId=self.target_id, flatten=True)["sessionId"]
        wait_until(lambda: self.evaluate_expression("typeof openSubscription") == "function", 30, "load of the page")
        self.set_token(cluster.read_file("devnet/token"))

    def send_signal(self, number):
        """Signals the process group of this Chromium."""
        os.killpg(self.process.popen.pid, number)

    def send_command(self, method, **parameters):
        self.command_id += 1
        command = {"id": self.command_id, "method": method, "params": parameters, **({"sessionId": self.session_id} if self.session_id else {})}
        self.process.popen.stdin.write(json.dumps(command).encode() + b"\0")
        self.process.popen.stdin.flush()
        while True:
            while b"\0" not in self.unread:
                data = self.process.popen.stdout.read1(1 << 20)
                if not data:
                    raise SetupError("Chromium exited: " + self.process.read_log())
                self.unread += data
            encoded, self.unread = self.unread.split(b"\0", 1)
            answer = json.loads(encoded)
            if answer.get("id") == self.command_id:
                return answer.get("result", answer)

    def evaluate_expression(self, expression):
        return self.send_command("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True).get("result", {}).get("value")

    def hide_tab(self):
        """Opens another tab in front of this one."""
        self.send_command("Target.activateTarget", targetId=self.send_command("Target.createTarget", url="about:blank")["targetId"])
        wait_until(lambda: self.evaluate_expression("document.visibilityState") == "hidden", 10, "visibilityState hidden")

    def set_token(self, token):
        self.evaluate_expression("window.token = " + json.dumps(token))

    def open_subscription(self, stream_name, may_fail=False, **options):
        """Returns the error of Subscription.open, or None. Unless may_fail is set, an error raises SetupError."""
        error = self.evaluate_expression("openSubscription(%s)" % json.dumps({"issuerUrl": get_browser_url(), "streamName": stream_name, **options}))
        if error and not may_fail:
            raise SetupError("Subscription.open: " + error)
        return error

    def list_records(self):
        return self.evaluate_expression("listRecords()")

    def get_record(self):
        return self.list_records()[-1]


for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[name]  # Every server of these scripts is in the same network namespace.
