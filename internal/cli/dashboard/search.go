package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// labelPattern matches the labels that the pages give to records, such as "relay 9" or "epoch 1,440", in lower case.
var labelPattern = regexp.MustCompile(`^(relay|stream|sponsor|case|epoch|)[\s\p{Zs}#:-]*(\d[\d,]*)$`)

type searchData struct {
	*apiv1.SearchResponse
	Pages []link
}

func (s *server) loadSearch(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	data := &searchData{SearchResponse: &apiv1.SearchResponse{}}
	loaded := page{Template: "search", Title: "Search", Data: data}
	query := strings.ToLower(strings.TrimSpace(strings.ToValidUTF8(request.FormValue("q"), "\uFFFD")))
	if query == "" {
		return loaded, nil
	}
	var err error
	if data.SearchResponse, err = s.client.Search(ctx, &apiv1.SearchRequest{Query: query, Limit: listPageSize}); err != nil {
		return page{}, err
	}
	data.Pages = slices.DeleteFunc(listNamedPages(), func(named link) bool { return !strings.Contains(strings.ToLower(named.Label), query) })
	label := labelPattern.FindStringSubmatch(query)
	if label == nil {
		return loaded, nil
	}
	id, _ := strconv.ParseUint(strings.ReplaceAll(label[2], ",", ""), 10, 64) // An overflow gives an unused ID.
	if kind := label[1]; kind != "" && kind != "epoch" {
		return loaded, s.addLabelledRecord(ctx, data.SearchResponse, kind, id)
	}
	if id >= 1 && id <= network.Status.GetSettledEpoch() {
		data.Pages = append(data.Pages, link{Label: "Epoch " + formatNumber(id), URL: fmt.Sprint("/settlements/", id)})
	}
	return loaded, nil
}

// listNamedPages returns the sections, and the filtered lists behind the pages' status labels.
func listNamedPages() []link {
	pages := listSections()
	for _, list := range []struct {
		label, url, prefix string
		names              map[int32]string
	}{
		{"Relays", "/relays?status=", "RELAY_STATUS_", apiv1.RelayStatus_name},
		{"Cases", "/cases?status=closed&verdict=", "VERDICT_", apiv1.Verdict_name},
		{"Quality", "/quality?assessment=", "QUALITY_ASSESSMENT_", apiv1.QualityAssessment_name},
	} {
		for number := 1; number < len(list.names); number++ {
			name := strings.TrimPrefix(list.names[int32(number)], list.prefix)
			pages = append(pages, link{Label: list.label + ": " + formatName(name), URL: list.url + strings.ToLower(name)})
		}
	}
	return pages
}

// addLabelledRecord puts the record that a label names before those whose names contain the label.
func (s *server) addLabelledRecord(ctx context.Context, results *apiv1.SearchResponse, kind string, id uint64) error {
	byID, err := s.client.Search(ctx, &apiv1.SearchRequest{Query: fmt.Sprint("#", id), Limit: 1})
	switch kind {
	case "relay":
		results.Relays = prependRecord(results.Relays, byID.GetRelays(), id)
	case "stream":
		results.Streams = prependRecord(results.Streams, byID.GetStreams(), id)
	case "sponsor":
		results.Sponsors = prependRecord(results.Sponsors, byID.GetSponsors(), id)
	case "case":
		results.Cases = prependRecord(results.Cases, byID.GetCases(), id)
	}
	return err
}

func prependRecord[ID uint32 | uint64, Record interface{ GetId() ID }](records, candidates []Record, id uint64) []Record {
	hasID := func(record Record) bool { return uint64(record.GetId()) == id }
	if index := slices.IndexFunc(candidates, hasID); index >= 0 {
		return slices.Insert(slices.DeleteFunc(records, hasID), 0, candidates[index])
	}
	return records
}
