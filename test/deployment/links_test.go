package deployment

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

var (
	codeBlockPattern     = regexp.MustCompile("(?s)```.*?```")
	relativeLinkPattern  = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern       = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern   = regexp.MustCompile(`[^\w -]`)
	documentPathPattern  = regexp.MustCompile(`\b(?:docs|journal)/[\w-]+\.md`)
	sourceFileExtensions = []string{".go", ".proto", ".service", ".yml"}
)

// listRepositoryFiles returns the paths of the files that have one of extensions,
// outside the directories of Git and of build outputs.
func listRepositoryFiles(t *testing.T, extensions ...string) []string {
	t.Helper()
	var filePaths []string
	err := fs.WalkDir(os.DirFS(repositoryRoot), ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "bin", "dist"}, filePath) {
			return fs.SkipDir
		}
		if slices.Contains(extensions, path.Ext(filePath)) {
			filePaths = append(filePaths, filePath)
		}
		return nil
	})
	testcheck.RequireNoError(t, err)
	if len(filePaths) == 0 {
		t.Fatalf("%s has no file with an extension in %v", repositoryRoot, extensions)
	}
	return filePaths
}

func readWithoutCodeBlocks(t *testing.T, documentPath string) string {
	t.Helper()
	return codeBlockPattern.ReplaceAllString(readRepositoryFile(t, documentPath), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of a document.
func listAnchors(t *testing.T, documentPath string) []string {
	t.Helper()
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(readWithoutCodeBlocks(t, documentPath), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksOfDocumentsResolve(t *testing.T) {
	for _, documentPath := range listRepositoryFiles(t, ".md") {
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(readWithoutCodeBlocks(t, documentPath), -1) {
			link := match[1]
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			targetPath := documentPath
			if relativePath != "" {
				targetPath = path.Join(path.Dir(documentPath), relativePath)
			}
			if _, err := fs.Stat(os.DirFS(repositoryRoot), targetPath); err != nil {
				t.Errorf("%s links to %s: %v", documentPath, link, err)
			} else if hasAnchor && !slices.Contains(listAnchors(t, targetPath), anchor) {
				t.Errorf("%s links to %s, expected an anchor in %v", documentPath, link, listAnchors(t, targetPath))
			}
		}
	}
}

func TestDocumentsNamedInSourceFilesExist(t *testing.T) {
	t.Parallel()
	for _, sourcePath := range listRepositoryFiles(t, sourceFileExtensions...) {
		for _, documentPath := range documentPathPattern.FindAllString(readRepositoryFile(t, sourcePath), -1) {
			if _, err := fs.Stat(os.DirFS(repositoryRoot), documentPath); err != nil {
				t.Errorf("%s names %s: %v", sourcePath, documentPath, err)
			}
		}
	}
}
