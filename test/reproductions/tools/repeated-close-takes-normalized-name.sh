#!/usr/bin/env bash
# A sponsor has two streams whose names differ in their Unicode form, and repeats `stream close` for the decomposed one.
# Promise (docs/errors.md): that command is safe to repeat. CONTROL=1 omits the repeat.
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
decomposed_name=$'cafe\xcc\x81' composed_name=$'caf\xc3\xa9'
./create_stream "$decomposed_name" || fail_setup "create the decomposed name"
run_as_sponsor stream create "$composed_name" --pay-per-epoch 10 --funding 1000 >/dev/null 2>&1 || fail_setup "stream create"
run_as_sponsor stream close "$decomposed_name" >/dev/null || fail_setup "stream close"
is_control || run_as_sponsor stream close "$decomposed_name" >/dev/null
stream_status=$(run_as_sponsor stream show --id 2 --json | jq -r .status)
[ "$stream_status" != closed ] || report_broken "the repeated closure of stream 1 closed stream 2"
[ "$stream_status" = open ] || fail_setup "stream 2 has the status '$stream_status'"
report_held "stream 2 is open"
