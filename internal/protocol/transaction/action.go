package transaction

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Action is one of the message types of the TransactionBody.action oneof, such as *apiv1.Transfer.
type Action = proto.Message

// NewBody returns a body that holds action, without a request ID or an expiry. It panics for any other message type.
func NewBody(action Action) *apiv1.TransactionBody {
	body := new(apiv1.TransactionBody)
	reflected := action.ProtoReflect()
	fields := body.ProtoReflect().Descriptor().Oneofs().ByName("action").Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == reflected.Descriptor() {
			body.ProtoReflect().Set(field, protoreflect.ValueOfMessage(reflected))
			return body
		}
	}
	panic(fmt.Sprintf("transaction: %T is not an action", action))
}
