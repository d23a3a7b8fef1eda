package formats_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/streamjury/streamjury/internal/"

// rulePackages decide what a stored history replays to.
var rulePackages = []string{
	"ledger/court", "ledger/machine", "ledger/sortition", "ledger/state", "ledger/state/pay/evidence", "ledger/state/pay/legacy", "ledger/traffic",
	"protocol/rules", "protocol/runlog", "protocol/transaction",
}

// listRuleConstants returns the value of each named constant of this module that rulePackages use.
func listRuleConstants(t *testing.T) map[string]string {
	listPackage := func(importPath, format string) []string {
		output, err := exec.Command("go", "list", "-export", "-f", format, importPath).Output()
		require.NoError(t, err)
		return strings.Split(strings.TrimSpace(string(output)), "\n")
	}
	fileSet, values := token.NewFileSet(), map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(listPackage(importPath, "{{.Export}}")[0])
	})}
	for _, name := range rulePackages {
		var files []*ast.File
		for _, fileName := range listPackage(internalPrefix+name, `{{join .GoFiles "\n"}}`) {
			file, err := parser.ParseFile(fileSet, filepath.Join("../../internal", name, fileName), nil, 0)
			require.NoError(t, err)
			files = append(files, file)
		}
		info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
		_, err := config.Check(internalPrefix+name, fileSet, files, info)
		require.NoError(t, err)
		for _, object := range info.Uses {
			used, isConstant := object.(*types.Const)
			if isConstant && used.Pkg() != nil && strings.HasPrefix(used.Pkg().Path(), internalPrefix) && used.Parent() == used.Pkg().Scope() {
				values[path.Base(used.Pkg().Path())+"."+used.Name()] = used.Val().ExactString()
			}
		}
	}
	return values
}

// No stored history reaches every limit, so the fourth release's constants are listed. A later version of the rules adds its own.
func TestConstantsOfRules4KeepTheirValues(t *testing.T) {
	stored, err := os.ReadFile("testdata/constants-v4.txt")
	require.NoError(t, err)
	values := listRuleConstants(t)
	var actual strings.Builder
	for line := range strings.Lines(string(stored)) {
		name, _, _ := strings.Cut(line, " ")
		fmt.Fprintln(&actual, name, values[name])
	}
	require.NotEmpty(t, stored)
	require.Equal(t, string(stored), actual.String())
}
