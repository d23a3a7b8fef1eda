package streamlist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const requiredTitles = "name,pay_per_epoch,funding,"

func TestSplitNumberIsRefusedWhateverItsGroups(t *testing.T) {
	for _, content := range []string{
		requiredTitles + "notes,owner\na,1000,1,50,000,,",
		requiredTitles + "notes,owner\na,1000,1,50,500,,",
		requiredTitles + "notes,owner\na,1000,1,50,500",
		requiredTitles + "relay_count,deadline_ms,notes\na,1000,1,25,50,500,,,",
		requiredTitles + "owner\na,1000,1500,000",
		requiredTitles + "owner\na,1000,1500,500,",
		requiredTitles + "owner\na,1000,150,0000",
		requiredTitles + "owner\na,1 000,00,5000",
		requiredTitles + "notes\na,1000,1,5000,",
		requiredTitles + "notes\na,12,50,5000,",
		requiredTitles + "owner,deadline_ms,notes\na,1,500,30,500,alice,,",
		"name,audience,pay_per_epoch,funding,owner\na,12,500,1000,5000,",
	} {
		_, err := readList(t, content)
		assert.ErrorContains(t, err, "may be one number", content)
	}
}

func TestRowWithOneValidReadingIsAccepted(t *testing.T) {
	for _, content := range []string{
		requiredTitles + "notes\nx,100,500,hello\ny,1,2",
		requiredTitles + "notes\nx,100,500,hello,",
		requiredTitles + "relay_count,notes\nx,100,500,7,hello,",
		requiredTitles + "relay_count,deadline_ms\nx,1000,5000,7,250,",
		requiredTitles + "publisher_key\nx,100,500," + strings.Repeat("ab", 32) + ",",
		requiredTitles + "notes\nx,1000,5000,250",
		requiredTitles + "cost center\nx,1000,5000,007",
		requiredTitles + "year,code\nx,1000,5000,26,007",
		"id,code," + requiredTitles + "notes\n12,007,x,1000,5000,",
	} {
		expected, err := readList(t, strings.ReplaceAll(content, ",", ";"))
		require.NoError(t, err, content)
		if actual, err := readList(t, content); assert.NoError(t, err, content) {
			assert.True(t, expected[0].EqualVT(actual[0]), content)
		}
	}
}
