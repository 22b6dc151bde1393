//go:build !unix

package processlimit

// GetDescriptorLimit returns the descriptor limit of the process.
func GetDescriptorLimit() int { return fallbackDescriptorLimit }
