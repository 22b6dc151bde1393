package testcheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// MountFileSystem returns the mount point of a new file system whose image is in imageDirectory, or skips the test.
func MountFileSystem(t testing.TB, imageDirectory, fileSystemType string, imageSize int64) string {
	imagePath := filepath.Join(imageDirectory, "image")
	RequireNoError(t, os.WriteFile(imagePath, nil, 0o600))
	RequireNoError(t, os.Truncate(imagePath, imageSize))
	mountPoint := t.TempDir()
	for _, command := range []*exec.Cmd{
		exec.Command("mkfs."+fileSystemType, "-q", imagePath),
		exec.Command("mount", "-o", "loop", imagePath, mountPoint),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Skipf("%s: %v\n%s", command, err, output)
		}
	}
	t.Cleanup(func() { RequireNoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}
