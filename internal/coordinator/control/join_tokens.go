package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// DigestJoinSecret returns the key under which the token with secret is stored.
func DigestJoinSecret(secret []byte) string {
	digest := sha256.Sum256(secret)
	return hex.EncodeToString(digest[:])
}

// rejoinPeriod is the time after a restore or an override in which a node may rejoin with an expired
// token. Anyone with the token can claim to be such a node, so it is the default lifetime of a token.
const rejoinPeriod = 7 * 24 * time.Hour

// GetTokenCheckTime returns the time at which the token of a join at now must have been valid. A node
// whose join was among the lost entries used its token at some time since their start.
func (state *State) GetTokenCheckTime(now clustertime.Time, isRejoin bool) clustertime.Time {
	incarnation := state.GetIncarnationRecord()
	if !isRejoin || incarnation == nil || now.Sub(clustertime.Time(incarnation.StartedAt)) > rejoinPeriod {
		return now
	}
	return min(now, clustertime.Time(cmp.Or(incarnation.TokenCheckTime, incarnation.LostSince)))
}

// GetOldestTicketGeneration returns the lowest generation of the secrets whose rejoin tickets admit a node at now.
// A restore activates the newest secrets, of which the nodes that it has lost have no ticket.
func (state *State) GetOldestTicketGeneration(now clustertime.Time) ids.SecretsGeneration {
	incarnation := state.GetIncarnationRecord()
	if incarnation.GetOutdatedTicketLimit() == 0 || now.Sub(clustertime.Time(incarnation.StartedAt)) > rejoinPeriod {
		return state.GetSecretsGeneration()
	}
	return ids.SecretsGeneration(incarnation.BackupGeneration)
}

func (change *Change) countOutdatedTicket() {
	incarnation := proto.CloneOf(change.state.GetIncarnationRecord())
	incarnation.OutdatedTicketLimit--
	change.state.incarnation.storeRecord(change, incarnation)
}

// CheckJoinToken returns nil if token, which may be nil, admits another node at now, when the wall clock shows wallUnixNanos.
func (state *State) CheckJoinToken(token *controlpb.JoinToken, isRejoin bool, now clustertime.Time, wallUnixNanos int64) error {
	checkTime := state.GetTokenCheckTime(now, isRejoin)
	if checkTime < now {
		wallUnixNanos = state.ToWallTime(int64(checkTime))
	}
	switch {
	case token == nil:
		return fmt.Errorf("the join token is unknown or revoked: %w", rpcerror.ErrPermissionDenied)
	case hasExpired(token.ExpiresAt, checkTime), HasPassedExpiryDate(token, wallUnixNanos):
		return fmt.Errorf("the join token has expired: %w", rpcerror.ErrPermissionDenied)
	case token.MaxUses != 0 && token.UseCount >= token.MaxUses:
		return fmt.Errorf("the join token has reached its limit of %d nodes: %w",
			token.MaxUses, rpcerror.ErrPermissionDenied)
	default:
		return nil
	}
}

func (change *Change) createJoinToken(command *controlpb.CreateJoinToken) error {
	if len(command.Digest) != 2*sha256.Size {
		return newInvalidArgument("join token digest has %d characters, expected %d",
			len(command.Digest), 2*sha256.Size)
	}
	if err := validateDuration("join token lifetime", command.Lifetime); err != nil {
		return err
	}
	if err := ValidateRegionName(command.Region); err != nil {
		return err
	}
	if err := ValidateOwnerName(command.Owner); err != nil {
		return err
	}
	if change.state.GetJoinToken(command.Digest) != nil {
		return fmt.Errorf("join token %s: %w", command.Digest, controlerror.ErrAlreadyExists)
	}
	token := &controlpb.JoinToken{
		Digest: command.Digest, Region: command.Region, Owner: command.Owner,
		MaxUses: command.MaxUses, CreatedAt: int64(change.Time),
	}
	if command.Lifetime != 0 {
		token.ExpiresAt = int64(change.Time) + command.Lifetime
		token.ExpiryDate = change.getDateToStore(token)
	}
	change.state.joinTokens.put(change.Store, token)
	change.state.incarnation.observeNewToken(change)
	return nil
}

func (change *Change) revokeJoinToken(command *controlpb.RevokeJoinToken) error {
	token := change.state.GetJoinToken(command.Digest)
	if token == nil {
		return fmt.Errorf("join token %q: %w", command.Digest, controlerror.ErrNotFound)
	}
	change.state.joinTokens.remove(change.Store, token)
	return nil
}
