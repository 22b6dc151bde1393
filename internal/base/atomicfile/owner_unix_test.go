//go:build unix

package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWriteAsRootKeepsTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	const userID, groupID = 1234, 5678
	path := filepath.Join(t.TempDir(), "file")
	var info syscall.Stat_t
	err := errors.Join(
		Write(path, []byte("old")),
		os.Chown(path, userID, groupID),
		Write(path, []byte("new")),
		syscall.Stat(path, &info),
	)
	if err != nil {
		t.Fatal(err)
	}
	if info.Uid != userID || info.Gid != groupID {
		t.Errorf("the owner is %d:%d, expected %d:%d", info.Uid, info.Gid, userID, groupID)
	}
}
