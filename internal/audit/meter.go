package audit

// MessageKind classifies audit traffic.
type MessageKind string

// A request and its reply are two messages, and a forwarded probe or receipt counts once for each hop.
const (
	KindTicketRequest   MessageKind = "ticket_request"
	KindSubscription    MessageKind = "covert_subscription"
	KindDelivery        MessageKind = "covert_delivery"
	KindPing            MessageKind = "covert_ping"
	KindProbe           MessageKind = "probe"
	KindReceipt         MessageKind = "receipt"
	KindLossReport      MessageKind = "loss_report"
	KindForwardedReport MessageKind = "forwarded_report"
	KindFlag            MessageKind = "flag"
	KindVote            MessageKind = "vote"
)

// Meter counts audit traffic. Drivers call it concurrently. byteCount includes TLS handshakes and records for
// covert subscriptions, probes, ticket requests and forwarded reports, and is the encoded size for everything else.
type Meter func(kind MessageKind, messageCount, byteCount int)
