#!/bin/sh
# Runs the cases with 500 separate streams on the daemons and libraries of the first release, whose revision is the first
# argument. Further arguments are flags of bench-peers. Run `make bench-peers` once before, to build bin/nats-server.
set -eu
revision=${1:?usage: $0 REVISION [FLAGS]}
shift
cd "$(dirname "$0")/../../.."
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$revision" | tar -x -C "$tree"
rm -r "$tree/internal/sim/supervisor"
cp -r --parents bench/go.mod bench/go.sum bench/cmd/bench-peers bench/internal/clientbench bench/internal/natsserver bench/internal/runs \
	internal/sim/supervisor "$tree"
# That release has no subjects.
sed -i 's/opened.PublishWithSubject(.*)/0, errors.ErrUnsupported/; s/cmp.Or(message.Subject, /cmp.Or(/' "$tree/bench/internal/clientbench/libraries.go"
go -C "$tree/bench" build -trimpath -mod=mod -o "$PWD/bin/bench-peers-first-release" ./cmd/bench-peers
bin/bench-peers-first-release --only clients --client-cases streams-exact,streams-clumped "$@"
