package controlapi

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/release"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	profileBatchInterval = time.Second
	// maxProfileBatchSize keeps the apply of a batch near a millisecond.
	maxProfileBatchSize = 512
)

// profileChangeLimit bounds the log entries that a node causes by alternating its profile.
var profileChangeLimit = rateLimit{perSecond: 1.0 / 60, burst: 10}

// profileRecorder copies what nodes state about themselves to their records.
type profileRecorder struct {
	replica     *replica
	logger      *slog.Logger
	changeRates keyedLimiter[uint32]

	mutex sync.Mutex
	// pending has the profiles that differ from the replicated ones, by node alias.
	pending map[uint32]*controlpb.NodeProfile
}

// newNodeProfile omits the invalid fields of request.
func newNodeProfile(request *nodepb.HeartbeatRequest) *controlpb.NodeProfile {
	profile := &controlpb.NodeProfile{}
	if fleet.ValidatePayoutAddress(request.PayoutAddress) == nil {
		profile.PayoutAddress = request.PayoutAddress
	}
	if fleet.ValidateContact(request.Contact) == nil {
		profile.Contact = request.Contact
	}
	if release.IsWellFormed(request.Version) {
		profile.Version = request.Version
	}
	return profile
}

func (recorder *profileRecorder) observeProfile(node *controlpb.NodeRecord, profile *controlpb.NodeProfile) {
	isUnchanged := proto.Equal(profile, node.Profile) || node.Profile == nil && proto.Size(profile) == 0
	if isUnchanged {
		return
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.pending == nil {
		recorder.pending = map[uint32]*controlpb.NodeProfile{}
	}
	if len(recorder.pending) < maxProfileBatchSize && recorder.changeRates.takeToken(node.Alias, profileChangeLimit) {
		recorder.pending[node.Alias] = profile
	}
}

// replicateProfiles does not retry a batch: the next heartbeats report its profiles again.
func (recorder *profileRecorder) replicateProfiles(ctx context.Context) {
	poll.RunAtEachTick(ctx, profileBatchInterval, func() {
		recorder.mutex.Lock()
		batch := &controlpb.SetNodeProfiles{Profiles: recorder.pending}
		recorder.pending = nil
		recorder.mutex.Unlock()
		if len(batch.Profiles) == 0 {
			return
		}
		command := &controlpb.Command{Operation: &controlpb.Command_SetNodeProfiles{SetNodeProfiles: batch}}
		if err := recorder.replica.proposeCommand(ctx, command); err != nil {
			recorder.logger.Debug("node profiles were not replicated", "error", err)
		}
	})
}
