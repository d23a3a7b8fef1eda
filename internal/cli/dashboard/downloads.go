package dashboard

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

// unsafeHostPattern matches the characters that a Host header may hold, but a shell command must not.
var unsafeHostPattern = regexp.MustCompile(`[^\w.:\[\]-]`)

// downloads locates the files with which a machine without any configuration reaches the ledger.
type downloads struct {
	// Origin is that of the request. static/dashboard.js corrects it behind a proxy.
	Origin string
	// MemberFileNames is empty while the members are those of the genesis.
	MemberFileNames []string
}

func listDownloads(host string, members, genesisMembers []*apiv1.LedgerMember) downloads {
	listed := downloads{Origin: "http://" + unsafeHostPattern.ReplaceAllString(host, "")}
	if !slices.EqualFunc(members, genesisMembers, func(a, b *apiv1.LedgerMember) bool { return proto.Equal(a, b) }) {
		for _, member := range members {
			listed.MemberFileNames = append(listed.MemberFileNames, getMemberFileName(member))
		}
	}
	return listed
}

func getMemberFileName(member *apiv1.LedgerMember) string {
	return fmt.Sprintf("member-%d.json", member.Id)
}

func (s *server) serveGenesis(writer http.ResponseWriter, _ *http.Request) {
	encoded, err := genesis.Encode(s.client.Genesis())
	writeJSON(writer, encoded, err)
}

func (s *server) serveMember(writer http.ResponseWriter, request *http.Request) {
	for _, member := range s.client.Members() {
		if getMemberFileName(member) == request.PathValue("name") {
			encoded, err := protojson.Marshal(member)
			writeJSON(writer, encoded, err)
			return
		}
	}
	http.NotFound(writer, request)
}

func writeJSON(writer http.ResponseWriter, encoded []byte, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encoded) // A failure means that the user has left.
}
