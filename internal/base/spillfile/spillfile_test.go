package spillfile

import (
	"bytes"
	"os"
	"testing"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFileIsUnnamedEncryptedAndChecked(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	spill, err := Create()
	testcheck.RequireNoError(t, err)
	content := bytes.Repeat([]byte("customer data "), 50_000)
	testcheck.RequireNoError(t, spill.Append(t.Context(), content[:7]))
	testcheck.RequireNoError(t, spill.Append(t.Context(), content[7:]))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the directory has %v with error %v, expected no entry", entries, err)
	}

	actual := make([]byte, len(content))
	if _, err := spill.file.ReadAt(actual, 0); err != nil || bytes.Contains(actual, []byte("customer")) {
		t.Errorf("the file contains plaintext, or its read returned %v", err)
	}
	if err := spill.ReadContent(actual); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("ReadContent returned other bytes than were appended, with error %v", err)
	}
	_, err = spill.file.WriteAt(make([]byte, 16), 1000)
	testcheck.RequireNoError(t, err)
	if spill.ReadContent(actual) == nil {
		t.Error("ReadContent of a damaged file succeeded")
	}
	spill.Close()
	if size := space.GetHeldSize(); size != 0 {
		t.Errorf("the held size is %d after Close, expected 0", size)
	}
}

func TestOneAccountLeavesSpaceForAnother(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	defaultSpace := space
	space = fairshare.NewSemaphore(4 * minGrantSize)
	defer func() { space = defaultSpace }()
	block := make([]byte, minGrantSize/2)
	for index, expectedCount := range []int{6, 2} {
		spill, err := Create()
		testcheck.RequireNoError(t, err)
		t.Cleanup(spill.Close)
		blockCount := 0
		for spill.Append(fairshare.WithAccount(t.Context(), uint64(index+1)), block) == nil {
			blockCount++
		}
		if blockCount != expectedCount {
			t.Errorf("account %d appended %d blocks, expected %d", index+1, blockCount, expectedCount)
		}
	}
}
