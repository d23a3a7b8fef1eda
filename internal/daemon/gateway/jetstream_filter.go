package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// nats-server checks no permission for a reply or delivery subject, so JetStream would send to the output for any client. The embedded
// server therefore maps jetStreamPrefix to unfilteredPrefix, and filteredPrefix to jetStreamPrefix. It checks permissions after
// the mapping, so only the gateway reaches JetStream (journal/jetstream-filter.md).
const (
	jetStreamPrefix  = "$JS."
	filterPrefix     = "$GATEWAY."
	unfilteredPrefix = filterPrefix + "unfiltered."
	filteredPrefix   = filterPrefix + "filtered."
	// mqttStreamNamesReply matches the reply subject of the only request for MQTT that names no stream. The server ignores an answer that it does not await.
	mqttStreamNamesReply = "$MQTT.JSA.*.SN.*"
)

// filtersJetStream reports whether clients may use the JetStream of a server that carries verified messages.
func (g *gateway) filtersJetStream() bool {
	return g.protectsOutput() && (g.NATS.ReplayRetention > 0 || g.NATS.SourceStream != "")
}

// listMQTTCalls returns the filters, without jetStreamPrefix, of the requests that concern the streams of the server's MQTT support.
func listMQTTCalls() (calls []string) {
	for _, name := range []string{"$MQTT_msgs", "$MQTT_rmsgs", "$MQTT_sess", "$MQTT_qos2in", "$MQTT_out"} {
		for _, prefix := range []string{"API.*.*.", "API.*.*.*.", "ACK."} {
			calls = append(calls, prefix+name, prefix+name+".>")
		}
	}
	return calls
}

// mapJetStreamSubjects exempts the server's own requests for MQTT, by mapping them to themselves. The first mapping that matches applies.
func mapJetStreamSubjects(account *server.Account) (err error) {
	for _, call := range listMQTTCalls() {
		destination := call
		for index := 1; strings.Contains(destination, "*"); index++ {
			destination = strings.Replace(destination, "*", fmt.Sprintf("{{wildcard(%d)}}", index), 1)
		}
		err = errors.Join(err, account.AddMapping(jetStreamPrefix+call, jetStreamPrefix+destination))
	}
	return errors.Join(err, account.AddMapping(jetStreamPrefix+">", unfilteredPrefix+">"), account.AddMapping(filteredPrefix+">", jetStreamPrefix+">"))
}

// bypassFilter returns the subject on which the gateway's own request reaches jetStreamSubject directly.
func (g *gateway) bypassFilter(jetStreamSubject string) string {
	if !g.filtersJetStream() {
		return jetStreamSubject
	}
	return filteredPrefix + strings.TrimPrefix(jetStreamSubject, jetStreamPrefix)
}

// startJetStreamFilter uses a connection of its own, on which requests do not wait behind the output.
func (g *gateway) startJetStreamFilter(options []nats.Option) (*nats.Conn, error) {
	connection, err := g.connectNATS(options...)
	if err != nil {
		return nil, err
	}
	_, err = connection.Subscribe(unfilteredPrefix+">", func(request *nats.Msg) {
		if err := g.forwardJetStreamRequest(connection, request); err != nil {
			g.failureLog.Do(func() { g.Logger.Warn("dropped a JetStream request", "subject", request.Subject, "error", err) })
		}
	})
	if err = errors.Join(err, connection.Flush()); err != nil {
		connection.Close()
		return nil, fmt.Errorf("subscribe to JetStream requests: %w", err)
	}
	return connection, nil
}

func (g *gateway) forwardJetStreamRequest(connection *nats.Conn, request *nats.Msg) error {
	call, isRequest := strings.CutPrefix(request.Subject, unfilteredPrefix)
	if !isRequest {
		return errors.New("it is a consumer's delivery")
	} else if g.isReservedSubject(request.Reply) && (call != "API.STREAM.NAMES" || !server.SubjectMatchesFilter(request.Reply, mqttStreamNamesReply)) {
		return fmt.Errorf("reply subject %q belongs to the gateway", request.Reply)
	}
	if strings.HasPrefix(call, "API.CONSUMER.CREATE.") || strings.HasPrefix(call, "API.CONSUMER.DURABLE.CREATE.") {
		var creation server.CreateConsumerRequest
		if err := json.Unmarshal(request.Data, &creation); err != nil {
			return err
		} else if g.isReservedSubject(creation.Config.DeliverSubject) {
			return fmt.Errorf("deliver_subject %q belongs to the gateway", creation.Config.DeliverSubject)
		}
	}
	return connection.PublishMsg(&nats.Msg{Subject: filteredPrefix + call, Reply: request.Reply, Header: request.Header, Data: request.Data})
}
