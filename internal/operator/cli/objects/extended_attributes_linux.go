package objects

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxAttributeSize is the kernel's limit of a value, and of the list of names.
	maxAttributeSize = 64 << 10
)

// copyExtendedAttributes gives file exactly the ACL of the file at originalPath, and its other attributes as far as the
// process may. It omits those that vouch for the old content, such as capabilities.
func copyExtendedAttributes(file *os.File, originalPath string) error {
	descriptor := int(file.Fd())
	buffer := make([]byte, maxAttributeSize)
	size, err := unix.Llistxattr(originalPath, buffer)
	if errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fmt.Errorf("list the extended attributes of %s: %w", originalPath, err)
	}
	_ = unix.Fremovexattr(descriptor, aclAttribute) // The file has one only if its directory has a default ACL.
	for name := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if name != aclAttribute && name != "security.selinux" && !strings.HasPrefix(name, "user.") {
			continue
		}
		size, err := unix.Lgetxattr(originalPath, name, buffer)
		if err == nil {
			err = unix.Fsetxattr(descriptor, name, buffer[:size], 0)
		}
		if err != nil && name == aclAttribute {
			return fmt.Errorf("copy the ACL of %s: %w", originalPath, err)
		}
	}
	return nil
}
