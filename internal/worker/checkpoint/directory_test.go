package checkpoint

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestFilesOfEarlierWritersCountTowardTheCapacity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoints")
	segment := ids.SegmentID{1}
	earlierFile, err := NewDirectory(path, blockSize).WriteFile(segment, []byte{1})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(path, "not-a-checkpoint"), nil, 0o600))

	directory := NewDirectory(path, 2*blockSize)
	_, err = directory.WriteFile(segment, []byte{2})
	testcheck.RequireNoError(t, err)
	files, err := directory.ListEarlierFiles()
	if err != nil || !slices.Equal(files, []File{earlierFile}) {
		t.Fatalf("ListEarlierFiles returned %v and %v, expected only %v", files, err, earlierFile)
	}
	if _, err := directory.WriteFile(segment, []byte{3}); err == nil {
		t.Error("WriteFile succeeded, expected a full directory")
	}
	testcheck.RequireNoError(t, directory.RemoveFile(earlierFile))
	_, err = directory.WriteFile(segment, []byte{3})
	testcheck.RequireNoError(t, err)
}
