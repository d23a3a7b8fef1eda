package dashboard

import (
	"iter"
	"strconv"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// The values of the parameter order, and of aria-sort.
const ascending, descending = "ascending", "descending"

// sorting is the order of a whole list, across its pages.
type sorting struct {
	key          string
	isDescending bool
}

// parseEnum maps the key "id" to 0, which orders the ledger's lists by ID.
func (s sorting) parseEnum(prefix string, numberByName map[string]int32) int32 {
	return numberByName[prefix+strings.ToUpper(s.key)]
}

func (s sorting) getOrder() string {
	if s.isDescending {
		return descending
	}
	return ascending
}

type tableColumn struct {
	Label    string
	IsNumber bool
	// sortKey is the value of the parameter sort.
	sortKey string
	// URL sorts by the column, and Order is set while the list is sorted by it.
	URL, Order string
}

var (
	streamColumns = []tableColumn{
		{Label: "Stream", sortKey: "name"},
		{Label: "Health", sortKey: "urgency"},
		{Label: "Runway", sortKey: "runway"},
		{Label: "Relays", IsNumber: true, sortKey: "serving_relays"},
		{Label: "Subscribers", IsNumber: true, sortKey: "subscribers"},
		{Label: "Deliveries/s", IsNumber: true, sortKey: "deliveries"},
		{Label: "Deposit", IsNumber: true, sortKey: "deposit"},
		{Label: "Pay per epoch", IsNumber: true, sortKey: "pay"},
		{Label: "ID", IsNumber: true, sortKey: "id"},
	}
	relayColumns = []tableColumn{
		{Label: "Relay", sortKey: "id"},
		{Label: "Status", sortKey: "status"},
		{Label: "Address", sortKey: "address"},
		{Label: "Stake", IsNumber: true, sortKey: "stake"},
		{Label: "Streams", IsNumber: true, sortKey: "stream_count"},
		{Label: "Gross pay", IsNumber: true, sortKey: "total_paid"},
		{Label: "Held pay", IsNumber: true, sortKey: "held_pay"},
	}
	paymentColumns = []tableColumn{
		{Label: "Relay", sortKey: "id"},
		{Label: "Gross pay", IsNumber: true, sortKey: "amount"},
		{Label: "Unpaid time", IsNumber: true, sortKey: "unpaid"},
	}
)

// table is the input of a template in templates/tables.html.
type table struct {
	Columns []tableColumn
	Rows    any
}

// buildTable links the headers if the server sorts the page. Otherwise static/tables.js sorts the rows shown.
func (v pageView) buildTable(columns []tableColumn, rows any) table {
	built := table{Rows: rows}
	for _, header := range columns {
		if v.sorting.key != "" {
			next := sorting{isDescending: header.IsNumber}
			if header.sortKey == v.sorting.key {
				header.Order, next.isDescending = v.sorting.getOrder(), !v.sorting.isDescending
			}
			header.URL = v.BuildURL("sort", header.sortKey, "order", next.getOrder(), "page", "")
		}
		built.Columns = append(built.Columns, header)
	}
	return built
}

// BuildStreamTable returns the input of the template streamTable.
func (v pageView) BuildStreamTable(streams []*apiv1.Stream) table {
	rows := make([]streamView, len(streams))
	for index, stream := range streams {
		rows[index] = v.DescribeStream(stream)
	}
	return v.buildTable(streamColumns, rows)
}

// BuildRelayTable returns the input of the template relayTable.
func (v pageView) BuildRelayTable(relays []*apiv1.Relay) table {
	return v.buildTable(relayColumns, relays)
}

// ListPaymentColumns returns the headers of a settlement's payments.
func (v pageView) ListPaymentColumns() []tableColumn {
	return v.buildTable(paymentColumns, nil).Columns
}

// cutPage returns one page of rows. A page's token is the index of its first row.
func cutPage[Row any](rows []Row, firstIndex int) (_ []Row, nextPageToken string) {
	if rows = rows[min(firstIndex, len(rows)):]; len(rows) > listPageSize {
		return rows[:listPageSize], strconv.Itoa(firstIndex + listPageSize)
	}
	return rows, ""
}

func getPreview[Row any](rows []Row) []Row { return rows[:min(len(rows), previewSize)] }

// countRows reads every page of a list that has no total_count.
func countRows[Page, Row any](pages iter.Seq2[Page, error], getRows func(Page) []Row) (rowCount int, _ error) {
	for listed, err := range pages {
		if err != nil {
			return 0, err
		}
		rowCount += len(getRows(listed))
	}
	return rowCount, nil
}
