package subscriber

import (
	"fmt"
	"strings"
	"time"
)

// ParseSince returns a Request.Since for a duration before now, such as "90s", or for a time with a zone, such as
// "2027-01-10T09:30:00Z" or "2027-01-10 09:30+01:00".
func ParseSince(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", ""))); err == nil {
		return now.Add(-age.Abs()), nil
	}
	normalized := strings.ToUpper(strings.TrimSpace(text))
	if date, clock, hasSpace := strings.Cut(normalized, " "); hasSpace && !strings.Contains(date, "T") {
		normalized = date + "T" + clock
	}
	normalized = strings.NewReplacer(" ", "", "UTC", "Z").Replace(normalized)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700"} {
		if since, err := time.Parse(layout, normalized); err == nil {
			return since, nil
		}
	}
	return time.Time{}, fmt.Errorf("time is %q, expected a duration such as 90s, or a time with a zone such as 2027-01-10T09:30:00Z", text)
}
