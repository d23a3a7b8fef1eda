# Dashboard and browser subscriber

## Dashboard

**Problem.** The pages must stay quick at 40,000 streams, show untrusted names as text, and build with only Go and make.

A script application would need a committed bundle or npm in the build, and a JSON gateway, because browsers cannot pin the ledger's TLS keys. It was not built. The server renders HTML and SVG from paged queries. `html/template` escapes by context, and the content security policy forbids scripts altogether.

`BenchmarkPageLoad` loads every page in Chromium against a live three-node ledger with 6,000 relays, 40,000 streams and 144 settled epochs. The first run found one slow page: a stream's page took 660 ms (median of 5, on a machine with a load average near 80), because the archive scanned all of the sponsor's charges for each epoch. cdd2031 made that a key lookup; the two stream pages then took 134 and 233 ms, with a load average near 110.

The screenshots showed two faults that no assertion had: at phone width the navigation hid two of its entries, and keys were squeezed into a narrow column.

The ban on scripts was [lifted later](dashboard-refresh.md).

## Browser subscriber

This first design was replaced by [a port of the Go core](browser-subscriber.md).

Repairing a gap by failing over would have been the least code. It was not built: an honest relay may lose 1%, so browsers would keep leaving their primary, and audiences per position would stop matching the ledger's. Repairs use a second connection, as in Go.

The package uses the protobuf and Connect libraries with generated code rather than its own decoders. The bundle is 147 kB, or 43 kB with gzip.
