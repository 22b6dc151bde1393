package feature

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"
)

const userAgentPrefix = "nimbara/"

// GetUserAgent returns the gRPC user agent by which this program states its version.
func GetUserAgent() string { return fmt.Sprintf("%s%d", userAgentPrefix, Latest) }

// GetCallerVersion returns the highest version that the sender of the gRPC request in ctx
// supports. A coordinator leases to a worker only the work that this version can do.
func GetCallerVersion(ctx context.Context) uint32 {
	userAgents := metadata.ValueFromIncomingContext(ctx, "user-agent")
	if len(userAgents) == 0 {
		return Latest // The caller is in this process.
	}
	product, _, _ := strings.Cut(userAgents[0], " ")
	digits, hasPrefix := strings.CutPrefix(product, userAgentPrefix)
	version, err := strconv.ParseUint(digits, 10, 32)
	if !hasPrefix || err != nil {
		return Version1 // That release sends only the user agent of the gRPC library.
	}
	return uint32(version)
}

// CheckProgram returns an error that names program if its version is below Minimum.
func CheckProgram(program string, version uint32) error {
	if version >= Minimum {
		return nil
	}
	return fmt.Errorf("%s has feature version %d, and the minimum is %d (release v0.3.0); upgrade it",
		program, version, Minimum)
}
