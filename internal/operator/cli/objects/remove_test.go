package objects

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
)

func TestMergePagesYieldsEveryObjectOnceBeforeAnError(t *testing.T) {
	const minCount = 3
	listError := errors.New("listing failed")
	// Each letter is a key, and "!" is listError.
	for _, testCase := range []struct{ pages, expected []string }{
		{pages: []string{""}, expected: nil},
		{pages: []string{"ab", "", "cd", "e"}, expected: []string{"abcd", "e"}},
		{pages: []string{"abc", "def"}, expected: []string{"abc", "def"}},
		{pages: []string{"abc", "d", "!", "e"}, expected: []string{"abc", "d", "!"}},
		{pages: []string{"!"}, expected: []string{"!"}},
	} {
		pages := func(yield func(client.ObjectPage, error) bool) {
			for _, keys := range testCase.pages {
				var page client.ObjectPage
				var err error
				if keys == "!" {
					err = listError
				}
				for _, key := range strings.TrimSuffix(keys, "!") {
					page.Objects = append(page.Objects, client.Object{Key: string(key)})
				}
				if !yield(page, err) {
					return
				}
			}
		}
		var actual []string
		for objects, err := range mergePages(pages, minCount) {
			var keys strings.Builder
			for _, object := range objects {
				keys.WriteString(object.Key)
			}
			if errors.Is(err, listError) {
				keys.WriteString("!")
			}
			actual = append(actual, keys.String())
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("mergePages(%q, %d) yielded %q, expected %q", testCase.pages, minCount, actual, testCase.expected)
		}
		yieldCount := 0
		mergePages(pages, minCount)(func([]client.Object, error) bool {
			yieldCount++
			return false
		})
		if expectedCount := min(1, len(testCase.expected)); yieldCount != expectedCount {
			t.Errorf("mergePages(%q, %d) yielded %d times to a loop that stops, expected %d",
				testCase.pages, minCount, yieldCount, expectedCount)
		}
	}
}
