// Package formats_test checks the wire formats of docs/formats.md against their committed fixtures.
package formats_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/streamjury/streamjury/api/v1"
	_ "github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	_ "github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

var updateFixtures = flag.Bool("update", false, "rewrite the fixtures in testdata")

// listSchemaElements returns one sorted line for each field, enum value and method of streamjury's protobuf files.
func listSchemaElements() (lines []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		if !strings.HasPrefix(string(file.Package()), "streamjury.") {
			return true
		}
		lines = append(lines, describeTypes(file.Messages(), file.Enums())...)
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				method := methods.Get(index)
				lines = append(lines, fmt.Sprintf("%s(%s) %s streaming=%t", method.FullName(), method.Input().Name(), method.Output().Name(), method.IsStreamingServer()))
			}
		}
		return true
	})
	slices.Sort(lines)
	return lines
}

func describeTypes(messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) (lines []string) {
	for messageIndex := range messages.Len() {
		message := messages.Get(messageIndex)
		lines = append(lines, describeTypes(message.Messages(), message.Enums())...)
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			typeName := field.Kind().String()
			if field.Message() != nil {
				typeName = string(field.Message().Name())
			} else if field.Enum() != nil {
				typeName = string(field.Enum().Name())
			}
			lines = append(lines, fmt.Sprintf("%s = %d %s %s", field.FullName(), field.Number(), field.Cardinality(), typeName))
		}
	}
	for enumIndex := range enums.Len() {
		values := enums.Get(enumIndex).Values()
		for index := range values.Len() {
			lines = append(lines, fmt.Sprintf("%s = %d", values.Get(index).FullName(), values.Get(index).Number()))
		}
	}
	return lines
}

// retiredElements belonged only to version 1 of the data path, which stored none of them.
var retiredElements = []string{
	"CLOSE_CODE_HISTORY_LOST", "CLOSE_CODE_TICKET_IN_USE", "Fetch.follow", "Fetch.until_sequence", "Grant.lifetime_ms",
	"IssueTicketResponse.grant", "IssueTicketResponse.redirect_address",
	"Resume.heads", "Resume.stream_ids", "Subscribe.after_sequence", "Subscribe.loss_report", "Subscribe.until_sequence",
	"AuditTicketOrder.omit_route", "ForwardReportsRequest.receipts", "ForwardReportsResponse.refusal_reasons",
	"SentinelService.ForwardReports(ForwardReportsRequest)",
}

// An addition to the schema passes. A removal, or a change of name, number or type, fails.
func TestSchemaKeepsVersion1Elements(t *testing.T) {
	const path = "testdata/schema-v1.txt"
	current := listSchemaElements()
	if *updateFixtures {
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(current, "\n")+"\n"), 0o644))
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, content)
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); !slices.Contains(current, line) && !slices.Contains(retiredElements, strings.TrimPrefix(strings.Fields(line)[0], "streamjury.v1.")) {
			t.Errorf("the schema no longer has %q", line)
		}
	}
}
