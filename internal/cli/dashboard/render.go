package dashboard

import (
	"bytes"
	"embed"
	"html/template"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

//go:embed templates static
var embeddedFiles embed.FS

// page is a loaded page.
type page struct {
	// Template names a file in templates/pages.
	Template string
	Title    string
	// Section is the path of the navigation entry to highlight.
	Section string
	// TimeMs is the ledger time of the figures; 0 while the ledger does not answer.
	TimeMs int64
	// sorting is that of the main table, if the server sorts it.
	sorting sorting
	Data    any
}

// pageView is the input of a template.
type pageView struct {
	page
	NetworkName string
	NetworkID   protocol.NetworkID
	Parameters  *apiv1.Parameters
	location    *url.URL
}

type renderer struct {
	genesis   *apiv1.Genesis
	network   protocol.NetworkID
	templates map[string]*template.Template
}

// newRenderer panics on a malformed embedded template, which every test would report.
func newRenderer(initial *apiv1.Genesis) *renderer {
	r := &renderer{genesis: initial, network: genesis.GetNetworkID(initial), templates: map[string]*template.Template{}}
	shared := template.Must(template.New("layout.html").Funcs(newFormatFunctions(initial.Parameters)).ParseFS(embeddedFiles, "templates/*.html"))
	pagePaths, _ := fs.Glob(embeddedFiles, "templates/pages/*.html") // Only a malformed pattern fails.
	for _, pagePath := range pagePaths {
		r.templates[strings.TrimSuffix(path.Base(pagePath), ".html")] = template.Must(template.Must(shared.Clone()).ParseFS(embeddedFiles, pagePath))
	}
	return r
}

func (r *renderer) renderPage(loaded page, location *url.URL) ([]byte, error) {
	var body bytes.Buffer
	err := r.templates[loaded.Template].Execute(&body, pageView{
		page: loaded, NetworkName: r.genesis.Name, NetworkID: r.network, Parameters: r.genesis.Parameters, location: location,
	})
	return body.Bytes(), err
}

// link is an entry of a navigation bar.
type link struct {
	Label, URL string
	IsCurrent  bool
}

// GetQueryValue returns a parameter of the page's URL.
func (v pageView) GetQueryValue(name string) string { return v.location.Query().Get(name) }

// BuildURL returns the page's URL with parameters replaced. namesAndValues alternates between the two, and an empty
// value removes its parameter.
func (v pageView) BuildURL(namesAndValues ...string) string {
	query := v.location.Query()
	for pair := range slices.Chunk(namesAndValues, 2) {
		if query.Set(pair[0], pair[1]); pair[1] == "" {
			query.Del(pair[0])
		}
	}
	return "?" + query.Encode()
}

func listSections() []link {
	links := []link{{Label: "Overview", URL: "/"}}
	for _, label := range []string{"Streams", "Relays", "Quality", "Cases", "Settlements", "Sponsors", "Ledger"} {
		links = append(links, link{Label: label, URL: "/" + strings.ToLower(label)})
	}
	return links
}

// ListSections returns the main navigation.
func (v pageView) ListSections() []link {
	links := listSections()
	for index := range links {
		links[index].IsCurrent = links[index].URL == v.Section
	}
	return links
}

// ListFilters returns links that set the parameter name to each value and return to the first page.
// labelsAndValues alternates between the two.
// A verdict does not outlast a change of the status.
func (v pageView) ListFilters(name string, labelsAndValues ...string) []link {
	var links []link
	for index := 0; index+1 < len(labelsAndValues); index += 2 {
		value := labelsAndValues[index+1]
		links = append(links, link{Label: labelsAndValues[index], URL: v.BuildURL("verdict", "", name, value, "page", ""), IsCurrent: v.GetQueryValue(name) == value})
	}
	return links
}

// ListPageLinks returns the links to the first and the next page of a list, where they exist.
func (v pageView) ListPageLinks(nextPageToken string) []link {
	var links []link
	if v.GetQueryValue("page") != "" {
		links = append(links, link{Label: "First page", URL: v.BuildURL("page", "")})
	}
	if nextPageToken != "" {
		links = append(links, link{Label: "Next page", URL: v.BuildURL("page", nextPageToken)})
	}
	return links
}
