# JetStream requests pass the gateway

## Problem

A client of the embedded server needs JetStream to read the replay. nats-server lets it name any reply subject, so [JetStream sent old messages to the output](bugs/fixed/jetstream-reply-forges-output.md) for it.

## Options

The first four come from a reading of nats-server 2.15.3, and were not built.

| Option | Result |
|---|---|
| A proxy that parses each client's traffic | The server takes no listener, so TLS, WebSocket and MQTT would be written again. |
| JetStream in another account | Stored streams or MQTT sessions must move, and push consumers do not cross accounts. |
| An account for each client | Clients no longer reach one another. |
| Send requests through a service import, whose answers a subject mapping can discard | The gateway's own output then needs an alias, which a reply subject can name too. An empty message ends a streamed answer. |
| **Map `$JS.>` to a subject that the gateway reads, checks and publishes again** | Chosen |

The earlier guess was that only nats-server or a proxy could fix this. But the server applies a mapping once, and checks permissions after it. Clients are thus denied `$JS.>`, which they
never reach by naming it. Without the mapping nothing passes, so a fault of the filter fails closed.

A second wrong guess was that only clients' subjects are mapped. The server's own requests for MQTT are too, so the first version refused every MQTT connection, which a trial with Mosquitto showed.
Requests for MQTT's streams now map to themselves, and stay denied to clients.

The request keeps its reply subject, so JetStream answers and delivers directly. The gateway's own pull requests and acknowledgements skip the filter, so that its last flush covers them.
