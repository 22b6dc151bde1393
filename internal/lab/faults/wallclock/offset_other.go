//go:build !(linux && amd64)

package wallclock

func storeOffset(int64) error { return ErrUnsupported }
