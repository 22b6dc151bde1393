package controlapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	wallClockCheckInterval = time.Second
	// maxDateError exceeds the age of the last entry in an idle group.
	maxDateError = 2 * time.Second
)

// trackWallClock records the wall clock at the start of a term, which follows every stop of
// the control time, and whenever the dates have drifted.
func (server *Server) trackWallClock(ctx context.Context) {
	var tolerance time.Duration
	poll.RunNowAndAtEachTick(ctx, wallClockCheckInterval, func() {
		err := server.recordWallTime(ctx, tolerance)
		tolerance = 0
		if err == nil {
			tolerance = maxDateError
		}
	})
}

// recordWallTime proposes the offset of the wall clock, unless the error of the recorded one is below tolerance.
func (server *Server) recordWallTime(ctx context.Context, tolerance time.Duration) error {
	group := server.replica.group
	record := &controlpb.RecordWallTime{Since: int64(group.GetTime()), WallUnixNanos: group.GetWallTime().UnixNano()}
	dateError := time.Duration(record.WallUnixNanos - server.replica.state.ToWallTime(record.Since))
	if dateError.Abs() < tolerance {
		return nil
	}
	_, err := control.ProposeCore(ctx, group, &controlpb.Command{Operation: &controlpb.Command_RecordWallTime{RecordWallTime: record}})
	return err
}

// proposeDatedCommand is control.ProposeCore for a command that may set an expiry date. Requests that have waited for an
// outage can overtake trackWallClock, and would then get dates that are early by that outage.
func (server *Server) proposeDatedCommand(ctx context.Context, command *controlpb.Command) (uint64, error) {
	if err := server.recordWallTime(ctx, maxDateError); err != nil {
		return 0, err
	}
	return control.ProposeCore(ctx, server.replica.group, command)
}

// getExpiryTime returns the Unix nanoseconds by which keys and tokens pass their expiry dates. It is the time that most
// clocks have reached, so that one which is ahead wins no tie. Without enough readings, it is the best estimate.
func (replica *replica) getExpiryTime() int64 {
	if confirmedTime := replica.group.GetConfirmedWallTime(); confirmedTime.After(control.EarliestPossibleDate) {
		return confirmedTime.UnixNano()
	}
	return replica.group.GetWallTime().UnixNano()
}

// convertAccountTimes returns a copy of account, which may be nil, with times of the wall clock.
func (server *Server) convertAccountTimes(account *controlpb.Account) *controlpb.Account {
	if account == nil {
		return nil
	}
	account = proto.CloneOf(account)
	account.CreatedAt = server.replica.state.ToWallTime(account.CreatedAt)
	account.PurgeAt = server.replica.state.ToWallTime(account.PurgeAt)
	return account
}

func (server *Server) convertKeyTimes(key *controlpb.AccessKey) *controlpb.AccessKey {
	if key == nil {
		return nil
	}
	key = proto.CloneOf(key)
	key.CreatedAt = server.replica.state.ToWallTime(key.CreatedAt)
	key.ExpiresAt = server.replica.state.GetExpiryDate(key)
	return key
}

func (server *Server) convertTokenTimes(token *controlpb.JoinToken) *controlpb.JoinToken {
	if token == nil {
		return nil
	}
	token = proto.CloneOf(token)
	token.CreatedAt = server.replica.state.ToWallTime(token.CreatedAt)
	token.ExpiresAt = server.replica.state.GetExpiryDate(token)
	return token
}

// convertStatusTimes changes status in place.
func (server *Server) convertStatusTimes(status *nodepb.GetStatusResponse) {
	state := server.replica.state
	status.JoinedAt = state.ToWallTime(status.JoinedAt)
	if status.Exit != nil {
		status.Exit.RequestedAt = state.ToWallTime(status.Exit.RequestedAt)
	}
	for _, record := range slices.Concat(status.OwedAudits, status.FailedAudits) {
		record.Time = state.ToWallTime(record.Time)
	}
}
