package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	systemImport = regexp.MustCompile(`^"(net|net/http|crypto/tls|os|os/.*|syscall)"$`)
	// ambientInput matches the clocks and timers of package time, and the global generators of both packages rand.
	ambientInput = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|` +
		`rand\.(N|U?[Ii]nt.*|.*Float.*|Perm|Shuffle|Read|Reader|Text|Prime)|identity\.GenerateKey)$`)
)

// findAmbientAccess returns the uses of the network, the disk, a clock or global randomness in a file. source replaces the
// file's content when it is not nil.
func findAmbientAccess(t *testing.T, path string, source any) (uses []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ImportSpec:
			uses = append(uses, systemImport.FindAllString(node.Path.Value, 1)...)
		case *ast.SelectorExpr:
			if qualifier, isName := node.X.(*ast.Ident); isName {
				uses = append(uses, ambientInput.FindAllString(qualifier.Name+"."+node.Sel.Name, 1)...)
			}
		}
	}
	return uses
}

func TestAmbientAccessIsFound(t *testing.T) {
	source := `package p; import "os"; var _, _, _, _ = time.Now, rand.IntN(2), time.Unix(0, 0), rand.NewPCG(1, 2)`
	require.Equal(t, []string{`"os"`, "time.Now", "rand.IntN"}, findAmbientAccess(t, "p.go", source))
}

func TestCoresAndTheirDependenciesAreDeterministic(t *testing.T) {
	var packages []string
	for _, core := range []string{"audit", "stream/subscribercore", "stream/publishercore", "stream/relaycore", "ledger/machine", "ledger/replica/consensus", "sponsor/granting"} {
		packages = append(append(packages, module+"internal/"+core), listPackages(t, "Deps", "internal/"+core)...)
	}
	slices.Sort(packages)
	uses := map[string][]string{}
	for _, dependency := range slices.Compact(packages) {
		if path, isOwn := strings.CutPrefix(dependency, module); isOwn {
			for _, name := range listPackages(t, "GoFiles", path) {
				if found := findAmbientAccess(t, filepath.Join("../..", path, name), nil); found != nil {
					uses[path+"/"+name] = found
				}
			}
		}
	}
	// These generate secrets, request IDs and ticks for drivers.
	require.Equal(t, map[string][]string{
		"internal/protocol/identity/key.go": {"rand.Read"}, "internal/protocol/transaction/transaction.go": {"rand.Read"},
		"internal/ledger/traffic/schedule.go": {"time.NewTicker"},
	}, uses)
}
