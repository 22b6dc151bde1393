package readiness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// maxClockOffset is the offset beyond which signature version 4 refuses every request.
const maxClockOffset = 15 * time.Minute

// checkLeaders calls, once, each coordinator that leads a group.
func checkLeaders(ctx context.Context, coordinators *router.Router) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	shardCount, err := coordinators.GetShardCount(ctx)
	if err != nil {
		return fmt.Errorf("it reaches no coordinator: %w", err)
	}
	groups := []ids.GroupID{ids.ControlGroup}
	for shard := range shardCount {
		groups = append(groups, ids.ShardID(shard).Group())
	}
	hasAnswered := make(map[grpc.ClientConnInterface]bool)
	callLeader := func(ctx context.Context, connection grpc.ClientConnInterface) (_ struct{}, err error) {
		if !hasAnswered[connection] {
			_, err = clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
			hasAnswered[connection] = err == nil
		}
		return struct{}{}, err
	}
	for _, group := range groups {
		if _, err := router.Call(ctx, coordinators, group, callLeader); err != nil {
			return fmt.Errorf("it reaches no leader of group %s: %w", group, err)
		}
	}
	return nil
}

// checkLocalState finds the problems that need no further call.
func (monitor *monitor) checkLocalState(now time.Time) error {
	certificate := monitor.Certificate
	switch {
	case monitor.reportError != nil && !errors.Is(monitor.reportError, rpcerror.ErrUnavailable):
		return fmt.Errorf("the coordinators refuse it: %w", monitor.reportError)
	case monitor.clockOffset.Abs() > maxClockOffset:
		return fmt.Errorf("its clock differs from the coordinators' by %s, expected at most %s",
			monitor.clockOffset.Round(time.Second), maxClockOffset)
	case certificate != nil && (now.Before(certificate.NotBefore) || now.After(certificate.NotAfter)):
		return fmt.Errorf("its HTTPS certificate is valid only from %s to %s",
			certificate.NotBefore, certificate.NotAfter)
	case monitor.IsIsolated():
		return errors.New("most nodes fail its reads")
	default:
		return nil
	}
}

// isRefused reports whether the role certificate is revoked, whatever the state of the other gateways.
func (monitor *monitor) isRefused() bool {
	return errors.Is(monitor.reportError, rpcerror.ErrPermissionDenied)
}

// explainByExpiry names an expired role certificate in leaderError, which may be nil. A coordinator
// closes a new connection with such a certificate without giving a reason.
func (monitor *monitor) explainByExpiry(leaderError error, now time.Time) error {
	if leaderError == nil || monitor.RoleExpiry.IsZero() || now.Before(monitor.RoleExpiry) {
		return leaderError
	}
	return fmt.Errorf("its role certificate expired at %s, so %w", monitor.RoleExpiry.Format(time.RFC3339), leaderError)
}
