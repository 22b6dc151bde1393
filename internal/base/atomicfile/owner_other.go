//go:build !unix

package atomicfile

import "os"

func copyOwner(string, *os.File) error { return nil }
