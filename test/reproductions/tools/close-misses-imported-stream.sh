#!/usr/bin/env bash
# A stream with a decomposed name is created through the API and closed. The sponsor imports that name and another, and closes both.
# Promise (docs/sponsor.md): closing stops a stream at once. CONTROL=1 omits the first stream.
source "$(dirname "$0")/lib.sh"
cat > create_stream.go <<'GO'
package main

import (
	"context"
	"log"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("genesis.json"))}))
	publisherKey := requireValue(client.LoadKey("publisher.key")).Public().Bytes()
	settings := &apiv1.StreamSettings{Name: os.Args[1], PayPerEpoch: 10, RelayCount: 5, DeadlineMs: 5000, PublisherKey: publisherKey}
	action := &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{Settings: settings, TotalFunding: 1000}}}
	body := &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CreateStreams{CreateStreams: action}}
	requireValue(ledger.Submit(context.Background(), requireValue(client.LoadKey("sponsor.key")), body))
}
GO
go -C "$CHECKOUT_DIRECTORY" build -o "$PWD/create_stream" "$PWD/create_stream.go" || fail_setup "build create_stream"
create_network 3
add_sponsor
decomposed_name=$'cafe\xcc\x81'
if ! is_control; then
  ./create_stream "$decomposed_name" && run_as_sponsor stream close --all >/dev/null || fail_setup "create and close the first stream"
fi
printf '%s\n' name,pay_per_epoch,funding "$decomposed_name,20,5000" news,30,7000 > streams.csv
run_as_sponsor stream import streams.csv > import.log 2>&1
case $? in
  0) ;;
  2) report_held "$(cat import.log)" ;;
  *) fail_setup "$(cat import.log)" ;;
esac
run_as_sponsor stream close "$decomposed_name" news >/dev/null || fail_setup "stream close"
open_ids=$(run_as_sponsor stream list --json | jq -ec 'map(select(.status == "open").id)') || fail_setup "stream list"
[ "$open_ids" = "[]" ] || report_broken "stream close exited with 0, but the imported stream $open_ids is open"
report_held "the imported streams are closed"
