package spillfile

import (
	"bytes"
	"os"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFileIsUnnamedEncryptedAndChecked(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	spill, err := Create()
	testcheck.RequireNoError(t, err)
	content := bytes.Repeat([]byte("customer data "), 50_000)
	testcheck.RequireNoError(t, spill.Append(content[:7]))
	testcheck.RequireNoError(t, spill.Append(content[7:]))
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
	if size := totalSize.Load(); size != 0 {
		t.Errorf("totalSize is %d after Close, expected 0", size)
	}
}
