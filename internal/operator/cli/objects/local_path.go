package objects

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxLinkCount is the limit of Linux for one path.
const maxLinkCount = 40

var descriptorDirectoryPattern = regexp.MustCompile(`^(/dev|/proc/[0-9]+(/task/[0-9]+)?)/fd$`)

// followLinks returns the directory, with a final separator, and the name of the entry that the kernel
// would open or create for path. It never cleans a path: "LINK/.." is not the directory that contains LINK.
func followLinks(path string) (directory, name string, err error) {
	for range maxLinkCount {
		directory, name = filepath.Split(path)
		directory = cmp.Or(directory, "./")
		target, _ := os.Readlink(path) // It is empty for anything but a link.
		switch {
		case target == "" || isDescriptorDirectory(directory):
			return directory, name, nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = directory + target
		}
	}
	return "", "", fmt.Errorf("resolve %s: %w", path, unix.ELOOP)
}

// isDescriptorDirectory reports whether the entries of directory are open files, such as the target of
// /dev/stdout. Replacing the file behind one would discard what others write to that descriptor.
func isDescriptorDirectory(directory string) bool {
	if workingDirectory, err := os.Getwd(); err == nil && !filepath.IsAbs(directory) {
		directory = workingDirectory + "/" + directory
	}
	resolved, err := filepath.EvalSymlinks(directory)
	return err == nil && descriptorDirectoryPattern.MatchString(resolved)
}

// openDescriptor shares the offset of a descriptor that this process has inherited. It appends to another.
func openDescriptor(directory, name string) (*os.File, error) {
	path := directory + name
	var namedFile, ownFile unix.Stat_t
	descriptor, err := strconv.Atoi(name)
	err = cmp.Or(err, unix.Stat(path, &namedFile), unix.Fstat(descriptor, &ownFile))
	if err != nil || namedFile.Dev != ownFile.Dev || namedFile.Ino != ownFile.Ino {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	// Only the descriptors that this process has opened itself have FD_CLOEXEC.
	if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, fmt.Errorf("open %s: %w", path, unix.EBADF)
	}
	duplicate, err := unix.Dup(descriptor)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return os.NewFile(uintptr(duplicate), path), nil
}
