//go:build !linux

package objects

import "os"

// copyExtendedAttributes copies nothing. Only on Linux do the group's bits of a mode stand for an ACL.
func copyExtendedAttributes(*os.File, string) error { return nil }
