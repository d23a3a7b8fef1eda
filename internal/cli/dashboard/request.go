package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

const (
	// listPageSize is the length of a page's main table, and previewSize that of a secondary one.
	listPageSize = 50
	previewSize  = 10
	// chartEpochCount is one day of 600 s epochs.
	chartEpochCount = 144
)

func refuseUnknownPath(_ context.Context, request *http.Request) (page, error) {
	return page{}, fmt.Errorf("%w: page %.100q", client.ErrNotFound, request.URL.Path)
}

// newErrorPage treats every error that is not the user's as an unavailable ledger.
func newErrorPage(err error) (page, int) {
	status, title := http.StatusServiceUnavailable, "The ledger does not answer"
	switch {
	case errors.Is(err, client.ErrNotFound):
		status, title = http.StatusNotFound, "Not found"
	case errors.Is(err, client.ErrInvalidRequest):
		status, title = http.StatusBadRequest, "Invalid request"
	}
	return page{Template: "error", Title: title, Data: struct {
		Cause         string
		IsUnavailable bool
	}{err.Error(), status == http.StatusServiceUnavailable}}, status
}

// parameters parses a request's path and query values, and keeps the first error.
type parameters struct {
	request *http.Request
	err     error
}

func (p *parameters) parseID() uint64 { return p.parseUnsigned("id", p.request.PathValue("id"), 64) }

func (p *parameters) parseID32() uint32 {
	return uint32(p.parseUnsigned("id", p.request.PathValue("id"), 32))
}

// parseNumber returns 0 for an absent parameter.
func (p *parameters) parseNumber(name string) uint32 {
	if text := p.request.FormValue(name); text != "" {
		return uint32(p.parseUnsigned(name, text, 32))
	}
	return 0
}

// parseBool returns false for an absent parameter.
func (p *parameters) parseBool(name string) bool {
	text := cmp.Or(p.request.FormValue(name), "false")
	value, err := strconv.ParseBool(text)
	if err != nil {
		p.recordError("%s is %.40q, expected true or false", name, text)
	}
	return value
}

func (p *parameters) parseUnsigned(name, text string, bitCount int) uint64 {
	number, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		p.recordError("%s is %.40q, expected a whole number below 2^%d", name, text, bitCount)
	}
	return number
}

// parseEnum maps, for example, status=active to RELAY_STATUS_ACTIVE. It returns 0 for an absent parameter.
func (p *parameters) parseEnum(name, prefix string, numberByName map[string]int32) int32 {
	text := p.request.FormValue(name)
	number, exists := numberByName[prefix+strings.ToUpper(text)]
	if text != "" && !exists {
		p.recordError("%s is %.40q, which is not a known value", name, text)
	}
	return number
}

// parseSorting reads the parameters sort and order.
func (p *parameters) parseSorting(columns []tableColumn, defaultKey string) sorting {
	key, order := cmp.Or(p.request.FormValue("sort"), defaultKey), cmp.Or(p.request.FormValue("order"), ascending)
	if !slices.ContainsFunc(columns, func(c tableColumn) bool { return c.sortKey == key }) {
		p.recordError("sort is %.40q, which is not a sortable column", key)
	}
	if order != ascending && order != descending {
		p.recordError("order is %.40q, expected %s or %s", order, ascending, descending)
	}
	return sorting{key: key, isDescending: order == descending}
}

// parseEpochPage pages backward from settledEpoch. A page's token is its newest epoch.
func (p *parameters) parseEpochPage(settledEpoch uint64) (epochs *apiv1.EpochRange, nextPageToken string) {
	epochs = getEpochsEndingAt(min(cmp.Or(uint64(p.parseNumber("page")), settledEpoch), settledEpoch), listPageSize)
	if epochs.FirstEpoch > 1 {
		nextPageToken = strconv.FormatUint(epochs.FirstEpoch-1, 10)
	}
	return epochs, nextPageToken
}

func (p *parameters) parsePage() *apiv1.Page {
	return &apiv1.Page{Size: listPageSize, Token: p.request.FormValue("page")}
}

func (p *parameters) recordError(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("%w: %s", client.ErrInvalidRequest, fmt.Sprintf(format, arguments...))
	}
}

// getEpochsEndingAt returns the range of at most count epochs up to lastEpoch.
func getEpochsEndingAt(lastEpoch, count uint64) *apiv1.EpochRange {
	return &apiv1.EpochRange{FirstEpoch: max(lastEpoch, count) - count + 1, LastEpoch: lastEpoch}
}
