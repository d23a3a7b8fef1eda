package streamlist_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
)

const (
	header      = "name,pay_per_epoch,funding,relay_count\n"
	notesHeader = "name,pay_per_epoch,funding,notes\n"
	clean       = header + "quotes,5000,1500000,7\nZürich,300,900,\n"
)

var defaults = &apiv1.StreamSettings{RelayCount: 5, DeadlineMs: 5000, PublisherKey: make([]byte, 32)}

func readList(t *testing.T, content string) ([]*apiv1.StreamOrder, error) {
	path := filepath.Join(t.TempDir(), "streams.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	text, err := inputfile.Read(path, streamlist.MaxFileSize)
	require.NoError(t, err)
	orders, _, err := streamlist.Parse(text, defaults)
	return orders, err
}

func TestUnknownNumericColumnIsAWarningUnlessItResemblesASetting(t *testing.T) {
	parseWithTitle := func(title string) ([]string, error) {
		_, warnings, err := streamlist.Parse([]byte("name,pay_per_epoch,funding,"+title+"\na,1,1,9\nb,1,1,9"), defaults)
		return warnings, err
	}
	for _, title := range []string{"Cost center", "ID", "year", "Subscriber count", "priority", "Pay 2026"} {
		warnings, err := parseWithTitle(title)
		require.NoError(t, err, title)
		require.Equal(t, []string{fmt.Sprintf("column %q is not a setting and is ignored", title)}, warnings)
	}
	for _, title := range []string{"relays", "relay_cuont", "Deadline (s)", "dedline", "min stake", "Minimum stake", "stake", "publisher"} {
		_, err := parseWithTitle(title)
		require.ErrorContains(t, err, "could be a setting", title)
	}
}

func TestMisspelledTitleIsAnErrorInEveryNumberFormat(t *testing.T) {
	for _, value := range []string{"50'000", "50\u00a0000", "50\u202f000", "50_000", "+5", "$50", "USD 5000", "about 2 s", "５００", ".5", "2 seconds", "5E+04", "0x" + strings.Repeat("ab", 32), strings.Repeat("ab", 31)} {
		_, err := readList(t, "name;pay_per_epoch;funding;min_stake\na;1;1;"+value)
		assert.ErrorContains(t, err, "could be a setting", value)
	}
}

func TestVariantsGiveTheSameOrders(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean":             clean,
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"decomposed accent": strings.ReplaceAll(clean, "ü", "u\u0308"),
		"own text column":   "Remarks," + header + "renew in May,quotes,5000,1500000,7\n,Zürich,300,900,\n",
		"trailing commas":   strings.ReplaceAll(clean[:len(clean)-1], "7\n", "7,\n") + ",\n",
		"comma on each row": header + "quotes,5000,1500000,7,\nZürich,300,900,,\n",
		"padded header":     "name,pay_per_epoch,funding,relay_count,,\nquotes,5000,1500000,7,,\nZürich,300,900,5,,\n",
		"CR":                strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16 with tabs":  utf16,
		"semicolons":        "sep=;\nName;Pay per epoch;FUNDING;Relay-count\nquotes;5000,00;1.500.000;7\nZürich;300;900;\n",
		"title and gaps":    "Streams, \"final\" list\n,,,\n" + header + "\nquotes,5000,1500000,7\n,,,\nZürich,300,900",
		"grouped digits":    header + "quotes,\"5,000\",1 500 000,7.0\nZürich,300,900,\n",
		"spaces":            "name, pay_per_epoch, funding, relay_count\n quotes , 5000, \"1500000\", 7\nZürich, 300, 900\n",
		"extra columns":     ",funding,notes,name,relay_count,pay_per_epoch,,\n0,1500000,\"two\nlines\",quotes,7,5000,,\n1,900,,Zürich,,300,,\n",
	} {
		orders, err := readList(t, content)
		require.NoError(t, err, name)
		var summary []string
		for _, order := range orders {
			summary = append(summary, fmt.Sprintf("%s %d %d %d", streamlist.NormalizeName(order.Settings.Name), order.Settings.PayPerEpoch, order.TotalFunding, order.Settings.RelayCount))
		}
		assert.Equal(t, []string{"quotes 5000 1500000 7", "Zürich 300 900 5"}, summary, name)
	}
}

func TestErrorNamesLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                            "no header",
		header:                        "line 1: no stream follows",
		"title\nname,pay_per_epoch\n": "line 2: column funding is missing",
		"name,pay_per_epoch,funding,relays\na,1,1,9": `line 2: unknown column "relays": "9" could be a setting`,
		"name,pay_per_epoch,funding,Funding\n":       "line 1: column funding appears twice",
		clean + "\nquotes,1,1\n":                     `line 5: name "quotes" is already on line 2`,
		clean + "Total,5300,1500900,7\n":             "line 4: name \"Total\" looks like",
		header + "a,5.000,1\n":                       "line 2: pay_per_epoch: \"5.000\" has either a decimal mark",
		"name;pay_per_epoch;funding\na;5,000;1":      "line 2: pay_per_epoch: \"5,000\" has either a decimal mark",
		header + "a,1,1.5E+06\n":                     "line 2: funding: \"1.5E+06\" is not a whole number",
		header + "a,2.5,1\n":                         "line 2: pay_per_epoch: \"2.5\" is not a whole number",
		header + "a,,1\n":                            "line 2: pay_per_epoch is empty",
		header + "a,5,000,900,7\n":                   "line 2: value \"7\" is beyond the header's 4 columns",
		notesHeader + "a,300,30,000,\n":              `line 2: funding: "30,000" may be one number`,
		notesHeader + "a,300,30,500\n":               `line 2: funding: "30,500" may be one number`,
		notesHeader + "a,5,000,9000\n":               `line 2: pay_per_epoch: "5,000" may be one number`,
		header + "a,1,500,7,\n":                      `line 2: pay_per_epoch: "1,500" may be one number`,
		notesHeader + "a,1,500,50000\n":              `"1,500" may be one number`,
		"name,pay_per_epoch,funding,description,notes\na,1,500,150000,prices,":       `"1,500" may be one number`,
		"name,pay_per_epoch,funding,owner\na,300,30,000":                             `"30,000" may be one number`,
		"name,pay_per_epoch,funding,deadline_ms,notes\na,300,30,500,,":               `"30,500" may be one number`,
		"name,pay_per_epoch,funding,min_relay_stake,publisher_key\na,2,500,250000,,": `"2,500" may be one number`,
		header + "a,1,1,4294967301\n":                                                "line 2: relay_count: 4294967301 is above the limit",
		header + "Z\xfcrich,1,1\n":                                                   `line 2 is not UTF-8 text; save the file with the type "CSV UTF-8"`,
		header + "a,1,1\n\"b,1,1\nc,1,1\n":                                           "line 3: extraneous or missing \"",
	} {
		_, err := readList(t, content)
		assert.ErrorContains(t, err, expected)
	}
}

func TestPossibleSplitIsRefusedInARowLongerThanAnotherLine(t *testing.T) {
	paddedHeader := strings.ReplaceAll(header, "\n", ",\n")
	for _, content := range []string{
		header + "a,300,900,5,\n",
		header + "a,300,900,5,\nb,1,500,7,\n",
		header + "a,300,900,5,\nb,1000,5000,7,\nc,1000,5000,7\n",
		header + "a,300,900,5,,\nb,1000,5000,7,\n",
		header + "a,300,900,5,\nb,1000,5000,7,\n",
		header + "a,300,900,5\nb,1000,5000\n",
		paddedHeader + "a,300,900,5,\nb,1000,5000,7\n",
	} {
		_, err := readList(t, content)
		assert.ErrorContains(t, err, `line 2: pay_per_epoch: "300,900" may be one number`, content)
		assert.ErrorContains(t, err, "give every line the same number of commas", content)

		var padded strings.Builder
		for line := range strings.Lines(content) {
			padded.WriteString(strings.TrimSpace(line) + strings.Repeat(",", 5-strings.Count(line, ",")) + "\n")
		}
		for _, corrected := range []string{padded.String(), strings.ReplaceAll(content, ",", ";")} {
			orders, err := readList(t, corrected)
			require.NoError(t, err, corrected)
			assert.EqualValues(t, 900, orders[0].TotalFunding, corrected)
		}
	}
}

func TestSumRowsAreNamedWhateverTheirLabel(t *testing.T) {
	const twoRows = "a,1,10\nb,2,20\n"
	for rows, expectedLines := range map[string][]int{
		twoRows + "Subtotal,3,30\n":                                     {4},
		twoRows + ",,\nTotal général,3,30\n":                            {5},
		"Summe,3,30\n" + twoRows:                                        {2},
		twoRows + "x,3,30\nc,5,1\nd,6,1\ny,11,2\ne,1,1\n":               {4, 7},
		"c,9,9\n\n" + twoRows + "x,3,30\nd,7,7\n":                       {6},
		"c,9,9\nx,9,9\n" + twoRows + "y,3,30\n":                         {3, 6},
		"c,9,9\nx,9,9\n" + twoRows + "y,3,30\nz,12,39\n":                {3, 6, 7},
		"c,9,9\nx,9,9\n" + twoRows + "y,3,30\nd,7,7\nz,7,7\n":           {3, 6, 8},
		"x,9,9\nc,9,9\ny,3,30\n" + twoRows + "z,12,39\n":                {2, 4, 7},
		"z,12,39\nx,3,30\n" + twoRows + "y,9,9\nc,9,9\n":                {2, 3, 6},
		"c,9,9\nx,9,9\nd,7,7\ny,7,7\nz,16,16\n":                         {3, 5, 6},
		"a,1,10\nb,1,10\nc,1,10\nd,1,10\ne,7,7\nf,7,7\n":                nil,
		"x,3,30\n" + twoRows + "y,11,2\nc,5,1\nd,6,1\n":                 {2, 5},
		"x,3,30\n" + twoRows + "\nd,7,7\n":                              {2},
		"n,9,9\n" + twoRows + "x,3,30\nc,5,1\nd,6,1\ny,11,2\nz,23,41\n": {5, 8, 9},
		"n,9,9\n" + twoRows + "A Total,3,30\nd,7,7\n":                   {5},
		twoRows + "c,3,31\n":                                            nil,
		"a,1,10\nb,1,10\n":                                              nil,
		"c,9,9\n" + twoRows + "price tier in the middle,3,30\nd,7,7":    nil,
	} {
		orders, err := readList(t, header+rows)
		require.NotEmpty(t, orders, rows)
		var lines []int
		if sums, hasSums := errors.AsType[*streamlist.SumRowError](err); hasSums {
			for _, row := range sums.Rows {
				lines = append(lines, row.Line)
			}
		}
		assert.Equal(t, expectedLines, lines, rows)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Fuzz(func(t *testing.T, content string) {
		orders, _ := readList(t, content)
		for _, order := range orders {
			require.NoError(t, state.ValidateStreamSettings(order.Settings))
		}
	})
}
