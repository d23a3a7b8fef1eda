// Package docs_test checks that the Markdown files refer only to files, headings and tests that exist.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// anchorOmissionPattern matches the characters of a heading that GitHub omits from its anchor.
	anchorOmissionPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// testLinkPattern matches a link from a test function's name to its source file.
	testLinkPattern = regexp.MustCompile("\\[`(Test\\w+)`\\]\\(([^)]+)\\)")
)

func readProse(files fs.FS, name string) (string, error) {
	content, err := fs.ReadFile(files, name)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

func listAnchors(prose string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissionPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func checkLink(files fs.FS, page, link string) error {
	relativePath, anchor, hasAnchor := strings.Cut(link, "#")
	target := page
	if relativePath != "" {
		target = path.Join(path.Dir(page), relativePath)
	}
	if !hasAnchor {
		_, err := fs.Stat(files, target)
		return err
	}
	prose, err := readProse(files, target)
	if err == nil && !slices.Contains(listAnchors(prose), anchor) {
		return fmt.Errorf("%s has no heading with the anchor %q", target, anchor)
	}
	return err
}

func findBrokenLinks(t *testing.T, files fs.FS, page string) (problems []string) {
	prose, err := readProse(files, page)
	require.NoError(t, err)
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		if link := match[1]; !strings.Contains(link, "://") {
			if err := checkLink(files, page, link); err != nil {
				problems = append(problems, fmt.Sprintf("%s links to %s: %v", page, link, err))
			}
		}
	}
	for _, match := range testLinkPattern.FindAllStringSubmatch(prose, -1) {
		source, err := fs.ReadFile(files, path.Join(path.Dir(page), match[2]))
		if err == nil && !strings.Contains(string(source), "func "+match[1]+"(") {
			problems = append(problems, fmt.Sprintf("%s names %s, which %s does not declare", page, match[1], match[2]))
		}
	}
	return problems
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "scenarios/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, problem := range findBrokenLinks(t, repository, page) {
				t.Error(problem)
			}
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	for markdown, expectedCount := range map[string]int{
		"[a](../b.md#the-limits) [b](https://example.com) [`TestA`](../a_test.go)": 0,
		"```\n[a](code.md)\n```":  0,
		"[a](missing.md)":         1,
		"[a](../b.md#missing)":    1,
		"[a](#the-limits)":        1,
		"[`TestB`](../a_test.go)": 1,
	} {
		files := fstest.MapFS{
			"docs/a.md": {Data: []byte(markdown)},
			"b.md":      {Data: []byte("## The `limits`\n")},
			"a_test.go": {Data: []byte("func TestA(t *testing.T) {}")},
		}
		require.Len(t, findBrokenLinks(t, files, "docs/a.md"), expectedCount, markdown)
	}
}
