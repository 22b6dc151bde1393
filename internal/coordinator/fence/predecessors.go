package fence

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// probeTimeout is the longest time for which a starting coordinator of an unconfirmed restore refuses nodes.
const probeTimeout = 2 * time.Second

// trialMarkerFileName is the file that preserves verdictTrial across restarts. It holds the
// cluster ID, so it does not apply to a later restore.
const trialMarkerFileName = "TRIAL"

// fleetMarkerFileName preserves Fence.hasReportedFleet in the same way.
const fleetMarkerFileName = "FLEET"

// markerRetryDelay is the time between attempts to write trialMarkerFileName.
const markerRetryDelay = time.Second

// restoreVerdict is the result of the comparison that "cluster restore" could not make, because no
// previous coordinator answered it.
type restoreVerdict int32

const (
	// verdictPending holds until the first probes have ended.
	verdictPending restoreVerdict = iota
	// verdictAccepted holds while no live cluster has contradicted the restore.
	verdictAccepted
	// verdictTrial holds until a join token is created, so also in an outage of the live cluster.
	verdictTrial
)

var errVerdictPending = fmt.Errorf("this restored coordinator has not yet asked the previous ones for their members: %w",
	rpcerror.ErrUnavailable)

func (fence *Fence) getRestoreVerdict() restoreVerdict {
	if len(fence.config.State.GetIncarnationRecord().GetUnconfirmedAddresses()) == 0 {
		return verdictAccepted
	}
	return restoreVerdict(fence.restoreVerdict.Load())
}

// AwaitsJoinToken reports whether this cluster may be a trial restore, and refuses nodes for that reason.
func (fence *Fence) AwaitsJoinToken() bool {
	return fence.config.State.GetIncarnationRecord().GetAwaitsJoinToken() || fence.getRestoreVerdict() == verdictTrial
}

// MayBeTrial is AwaitsJoinToken, and also holds until the first probes of an unconfirmed restore have ended.
func (fence *Fence) MayBeTrial() bool {
	return fence.getRestoreVerdict() == verdictPending || fence.AwaitsJoinToken()
}

func (fence *Fence) formatMarker() string { return strconv.FormatUint(fence.config.GetClusterID(), 10) }

// hasHadFleet reports whether this coordinator has ever shown its unconfirmed restore with the fleet.
func (fence *Fence) hasHadFleet() bool {
	return fence.hasReportedFleet.Load() || fence.storedFleetMarker == fence.formatMarker()
}

// ProbePredecessors determines the restoreVerdict until ctx is canceled. It asks only for the
// topology, which shows no coordinator the local incarnation.
func (fence *Fence) ProbePredecessors(ctx context.Context, logger *slog.Logger) error {
	storedFleetMarker := fence.storedFleetMarker
	poll.RunNowAndAtEachTick(ctx, exchangeInterval, func() {
		if len(fence.config.State.GetIncarnationRecord().GetUnconfirmedAddresses()) == 0 || fence.AwaitsJoinToken() {
			return
		}
		marker := fence.formatMarker()
		needsFleetMarker := fence.hasReportedFleet.Load() && storedFleetMarker != marker
		if needsFleetMarker && fence.writeMarker(fleetMarkerFileName, logger) {
			storedFleetMarker = marker
		}
		if marker != fence.storedTrialMarker && !fence.findLiveCluster(ctx) {
			fence.restoreVerdict.Store(int32(verdictAccepted))
			return
		}
		fence.restoreVerdict.Store(int32(verdictTrial))
		logger.Warn("refusing nodes until a join token is created, because the previous cluster " +
			"had its nodes after the restore, and no member at a restored address")
		fence.writeTrialMarker(ctx, logger)
	})
	return nil
}

// writeTrialMarker retries until the write succeeds, a join token ends the verdict, or ctx is canceled.
func (fence *Fence) writeTrialMarker(ctx context.Context, logger *slog.Logger) {
	for fence.getRestoreVerdict() == verdictTrial && !fence.writeMarker(trialMarkerFileName, logger) {
		if poll.SleepFor(ctx, markerRetryDelay) != nil {
			return
		}
	}
}

// writeMarker logs a failure, which the caller must retry.
func (fence *Fence) writeMarker(fileName string, logger *slog.Logger) (isWritten bool) {
	markerPath := filepath.Join(fence.config.DataDirectory, fileName)
	err := atomicfile.Write(markerPath, []byte(fence.formatMarker()))
	if err != nil {
		logger.Error("writing a restore marker failed", "path", markerPath, "error", err)
	}
	return err == nil
}

// findLiveCluster reports whether isLiveElsewhere holds for a previous address that is not a member's.
func (fence *Fence) findLiveCluster(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	members := fence.config.ListMembers()
	var isFound atomic.Bool
	var probes sync.WaitGroup
	for _, address := range fence.config.State.GetIncarnationRecord().GetPreviousAddresses() {
		if slices.ContainsFunc(members, func(member replication.Member) bool { return member.Address == address }) {
			continue
		}
		probes.Go(func() {
			if fence.isLiveElsewhere(fence.fetchTopology(ctx, address)) {
				isFound.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return isFound.Load()
}

// fetchTopology returns nil if no coordinator answers at address.
func (fence *Fence) fetchTopology(ctx context.Context, address string) *clusterpb.GetTopologyResponse {
	anonymousTLS := fence.config.TLS.Clone() // The live cluster may have revoked the local name.
	anonymousTLS.Certificates = nil
	connection, err := grpc.NewClient("passthrough:///"+address, router.NewDialOptions(anonymousTLS)...)
	if err != nil {
		return nil
	}
	defer connection.Close()
	topology, _ := clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
	return topology
}

// isLiveElsewhere reports whether topology is that of an earlier cluster that has a leader and the fleet, and no
// member at a restored address. The survivors of a real restore lose the fleet for ever, because a node
// never returns to a lower incarnation. So they cannot make a restored cluster refuse its nodes later.
// An answer without a cluster ID is of a release that does not state whether it has the fleet.
func (fence *Fence) isLiveElsewhere(topology *clusterpb.GetTopologyResponse) bool {
	local := fence.getIdentity()
	isPredecessor := topology.GetClusterId() != 0 && topology.GetClusterId() != local.ClusterId &&
		topology.GetIncarnation() < local.Incarnation
	addresses := fence.config.State.GetIncarnationRecord().GetUnconfirmedAddresses()
	hasRestoredAddress := slices.ContainsFunc(topology.GetMembers(), func(member *clusterpb.Member) bool {
		return slices.Contains(addresses, member.GetAddress()) && !member.GetIsAddressUnresolved()
	})
	return isPredecessor && topology.GetCurrent() && !topology.GetLacksFleet() && !hasRestoredAddress
}
