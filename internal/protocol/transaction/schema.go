package transaction

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// version1Fields lists the field numbers that rules 1 know, for each message that a body can contain. It never changes:
// rules 1 record transactions with unknown fields, and a replay must not give those a meaning.
var version1Fields = map[protoreflect.Name][]protowire.Number{
	"AddStake":            {1, 2},
	"AdmitSponsor":        {1, 2},
	"Audience":            {1, 2},
	"CastVote":            {1, 2, 3, 4, 5},
	"ChangeLedgerMembers": {1, 2},
	"CloseStream":         {1},
	"CreateStreams":       {1},
	"FlagRelay":           {1, 2, 3},
	"JoinRelay":           {1, 2, 3, 4, 5},
	"LaunchNetwork":       {1},
	"LeaveRelay":          {1},
	"LedgerMember":        {1, 2, 3, 4, 5},
	"ReportAudiences":     {1},
	"ReportPublishRates":  {1, 2},
	"SampleSummary":       {1, 2, 3, 4, 5, 7, 8, 20, 21},
	"SentinelRecord":      {1, 2, 3},
	"SetMaintenance":      {1, 2},
	"SponsorServices":     {1, 2, 3},
	"StreamOrder":         {1, 2},
	"StreamSettings":      {1, 2, 3, 4, 5, 6, 7},
	"TopUpStream":         {1, 2},
	"TransactionBody":     {1, 2, 10, 11, 12, 13, 20, 21, 22, 23, 24, 25, 30, 31, 32, 33, 34, 35, 40, 41, 42},
	"Transfer":            {1, 2},
	"UpdateRelay":         {1, 2, 3},
	"WithdrawStake":       {1},
}

// version2Fields lists the field numbers that rules 2 added. It never changes.
var version2Fields = map[protoreflect.Name][]protowire.Number{
	"ActivateRules":         {1},
	"AdmitSponsor":          {3},
	"Audience":              {3, 4, 5},
	"CastVote":              {6, 7, 8},
	"ChangeLedgerMembers":   {3},
	"CloseStreams":          {1},
	"DeliveryQuality":       {1, 2, 3, 4},
	"DowntimePeriod":        {1, 2, 3},
	"JoinRelay":             {6},
	"Period":                {1, 2},
	"ReduceStake":           {1, 2},
	"ReplaceAdminKey":       {1, 2},
	"ReplaceNodeKey":        {1, 2, 3},
	"ReportAudiences":       {2},
	"ReportDeliveryQuality": {1, 2},
	"ReportService":         {1},
	"SampleSummary":         {22, 23, 24},
	"SamplingHint":          {1, 2, 3, 4, 5},
	"SentinelRecord":        {4},
	"ServiceRecord":         {1, 2, 3},
	"SponsorServices":       {4},
	"StreamOrder":           {3},
	"StreamSettings":        {8},
	"StreamUpdate":          {1, 2, 3, 4, 5, 6},
	"TransactionBody":       {14, 15, 26, 27, 28, 36, 37, 43, 44},
	"Transfer":              {3},
	"UpdateRelay":           {4, 5, 6, 7},
	"UpdateStreams":         {1},
	"WithholdPay":           {1, 2, 3, 4},
	"WithholdingClaim":      {1, 2, 3, 4, 5},
}

// version3Fields lists the field numbers that rules 3 added. It never changes.
var version3Fields = map[protoreflect.Name][]protowire.Number{
	"EscrowServiceKey":     {1},
	"OutagePart":           {1, 2},
	"StoreReplacedSecrets": {1, 2, 3},
	"TransactionBody":      {3, 50, 51},
	"WithholdingClaim":     {20},
}

// version4Fields lists the field numbers that rules 4 added. It never changes.
var version4Fields = map[protoreflect.Name][]protowire.Number{
	"Audience":          {80},
	"CastVote":          {70},
	"ChargeAuditBudget": {1, 2},
	"DowntimePeriod":    {70},
	"EndedRun":          {1, 2},
	"Revocation":        {1, 2, 3, 4},
	"RevokeAccounts":    {1, 2, 3},
	"RunEnd":            {1, 2, 3, 4, 5},
	"RunStart":          {1, 2, 3, 4, 5},
	"RunUpdate":         {1, 2, 3, 4},
	"SamplingHint":      {70},
	"SetBudget":         {1, 2},
	"SetMaintenance":    {110},
	"SponsorServices":   {80},
	"StreamSettings":    {60},
	"StreamUpdate":      {60},
	"TransactionBody":   {60, 80, 90, 100},
	"UpdateRuns":        {1},
}

// GetFirstVersion returns the first version of the rules that knows field. A field that no table lists needs rules 5.
func GetFirstVersion(field protoreflect.FieldDescriptor) uint32 {
	version := uint32(1)
	for _, fields := range []map[protoreflect.Name][]protowire.Number{version1Fields, version2Fields, version3Fields, version4Fields} {
		if slices.Contains(fields[field.ContainingMessage().Name()], field.Number()) {
			break
		}
		version++
	}
	return version
}

// messageSchema indexes a message's fields by number, which is faster than its descriptor.
type messageSchema map[protowire.Number]fieldSchema

type fieldSchema struct {
	descriptor   protoreflect.FieldDescriptor // Nil for an unknown field.
	firstVersion uint32
	message      messageSchema // Nil unless the field is a message.
}

var bodySchema = newMessageSchema(new(apiv1.TransactionBody).ProtoReflect().Descriptor())

func newMessageSchema(message protoreflect.MessageDescriptor) messageSchema {
	schema := make(messageSchema)
	for index := range message.Fields().Len() {
		descriptor := message.Fields().Get(index)
		field := fieldSchema{descriptor: descriptor, firstVersion: GetFirstVersion(descriptor)}
		if descriptor.Message() != nil {
			field.message = newMessageSchema(descriptor.Message())
		}
		schema[descriptor.Number()] = field
	}
	return schema
}

// wireField is one encoded field.
type wireField struct {
	number  protowire.Number
	encoded []byte // Includes the tag.
	payload []byte // Nil unless the field is length-delimited.
}

// readField accepts what the generated decoder does, which is more than package protowire.
func readField(encoded []byte) (wireField, error) {
	size, err := protohelpers.Skip(encoded)
	if err != nil || size < 0 || size > len(encoded) {
		return wireField{}, errors.New("field is malformed or truncated")
	}
	tag, tagSize := readVarint(encoded)
	field := wireField{number: protowire.Number(tag >> 3), encoded: encoded[:size]}
	if protowire.Type(tag&7) == protowire.BytesType {
		_, lengthSize := readVarint(encoded[tagSize:])
		field.payload = encoded[tagSize+lengthSize : size]
	}
	return field, nil
}

// readVarint discards bits beyond the 64th, as the generated decoder does. encoded starts with a complete varint.
func readVarint(encoded []byte) (value uint64, size int) {
	for isContinued := true; isContinued && size < binary.MaxVarintLen64; size++ {
		value |= uint64(encoded[size]&0x7f) << (7 * size)
		isContinued = encoded[size] >= 0x80
	}
	return value, size
}

// fieldUsage classifies the fields of a transaction, at any depth.
type fieldUsage struct {
	hasUnknownField bool   // A field that this release does not know.
	requiredVersion uint32 // The first version of the rules that knows all the other fields.
}

// scanFields stops at a malformed field, which decoding reports.
func (u *fieldUsage) scanFields(encoded []byte, schema messageSchema) {
	for len(encoded) > 0 {
		field, err := readField(encoded)
		if err != nil {
			return
		}
		encoded = encoded[len(field.encoded):]
		known := schema[field.number]
		u.hasUnknownField = u.hasUnknownField || known.descriptor == nil
		u.requiredVersion = max(u.requiredVersion, known.firstVersion)
		if known.message != nil {
			u.scanFields(field.payload, known.message)
		}
	}
}

// unmarshalVersion1 merges encoded into message as the generated decoder of version 1 did: later fields are unknown.
func unmarshalVersion1(encoded []byte, schema messageSchema, message protoreflect.Message) error {
	for len(encoded) > 0 {
		field, err := readField(encoded)
		if err != nil {
			return err
		}
		encoded = encoded[len(field.encoded):]
		switch known := schema[field.number]; {
		case known.firstVersion > 1:
			message.SetUnknown(append(message.GetUnknown(), field.encoded...))
		case known.message == nil || field.payload == nil:
			err = message.Interface().(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(field.encoded)
		case known.descriptor.IsList():
			err = unmarshalVersion1(field.payload, known.message, message.Mutable(known.descriptor).List().AppendMutable().Message())
		default:
			err = unmarshalVersion1(field.payload, known.message, message.Mutable(known.descriptor).Message())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeBody sets Body and what the two views of it need.
func (c *Checked) decodeBody(encoded []byte) error {
	c.Body, c.encodedBody = new(apiv1.TransactionBody), encoded
	c.usage.scanFields(encoded, bodySchema)
	err := c.Body.UnmarshalVT(encoded)
	if err != nil && c.usage.requiredVersion > 1 {
		// A history of rules 1 may use a later field's number with any content.
		c.Body, c.usage.hasUnknownField = new(apiv1.TransactionBody), true
		return unmarshalVersion1(encoded, bodySchema, c.Body.ProtoReflect())
	}
	return err
}

// ParseAsVersion1 returns the transaction as rules 1 see it: every later field is an unknown field. A non-nil error is
// a *Rejection.
func ParseAsVersion1(checked Checked) (Checked, error) {
	if checked.sharesSignature {
		return parseAsVersion(checked, 1)
	}
	if checked.usage.requiredVersion <= 1 {
		return checked, nil
	}
	checked.Body = new(apiv1.TransactionBody)
	if err := unmarshalVersion1(checked.encodedBody, bodySchema, checked.Body.ProtoReflect()); err != nil {
		return Checked{}, Reject(Malformed, "body is not a TransactionBody: %v", err)
	}
	if checked.Body.Action == nil {
		return Checked{}, Reject(WrongState, "the action needs rules 2, which the admin has not activated on this network")
	}
	return checked, nil
}

// ParseAsVersion2 is ParseStrictly for rules 2, whose release refused every later field as unknown.
func ParseAsVersion2(checked Checked) (Checked, error) { return parseAsVersion(checked, 2) }

// ParseAsVersion3 is the same for rules 3.
func ParseAsVersion3(checked Checked) (Checked, error) { return parseAsVersion(checked, 3) }

// ParseAsVersion4 is the same for rules 4.
func ParseAsVersion4(checked Checked) (Checked, error) { return parseAsVersion(checked, 4) }

func parseAsVersion(checked Checked, version uint32) (Checked, error) {
	required := checked.usage.requiredVersion
	if checked.sharesSignature {
		required = max(required, SharedSignatureRulesVersion)
	}
	if required > version {
		return Checked{}, Reject(Malformed, "the transaction needs rules %d, which the admin has not activated on this network", required)
	}
	return ParseStrictly(checked)
}

// ParseStrictly returns a *Rejection for a transaction with an unknown field at any depth. A history without such
// fields keeps its meaning when the schema grows.
func ParseStrictly(checked Checked) (Checked, error) {
	if checked.usage.hasUnknownField {
		return Checked{}, Reject(Malformed, "transaction has unknown fields; the ledger may be older than the client")
	}
	return checked, nil
}
