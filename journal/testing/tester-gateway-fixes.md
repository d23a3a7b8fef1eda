# The gateway's fixes

| Script | State |
|---|---|
| full-last-values-stop-source | Fixed; a regression |
| added-route-is-dropped, source-named-as-replay, system-request-forges-output, unreachable-relays-stay-ready, wildcard-id-is-refused-as-after | Fixed |
| jetstream-reply-forges-output, decomposed-name-is-unknown | Open, with an expected failure |
| slow-gets-take-a-gigabyte | Open, with only this script |

## What held

- load.py, seeds 11 and 12 before these fixes and 13 after: 76 faults, 301,647 confirmed messages, no violation.
- The test of `make test-clients`, docs/gateway.md as written, deploy/config/gateway.toml, and MQTT at QoS 0 to 2.
- Five starts on the same directories, with 77964582 and the new binary, after SIGTERM and SIGKILL: the replay and three kinds of GET missed none of 900 messages.
  A wildcard with a relative `since` missed 100 when it resumed with the ID of 77964582, which has no time.

## Leads

- An operator's source on a subscribing gateway's embedded server does not follow added routes (read).
- Without an open stream of the key, another sponsor's stream of the same name stops a durable source (read).
- A stream without messages gave a possible gap after restarts of its publisher, one of them clean (seen once).
- The systemd unit, a replicated replay and a power loss were not run as separate processes.
