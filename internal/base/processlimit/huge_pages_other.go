//go:build !linux

package processlimit

// RequestHugePages has no effect on this operating system.
func RequestHugePages() error { return nil }

// CollapseProgramPages has no effect on this operating system.
func CollapseProgramPages() error { return nil }
