//go:build !unix

package descriptorlimit

// GetLimit returns the descriptor limit of the process.
func GetLimit() int { return fallbackLimit }
