package audit

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// versionedControl, versionedGroups and versionedGroup give the control group harness.featureVersion.
type versionedControl struct {
	*control.State
	version *atomic.Uint32
}

func (state versionedControl) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	entry.FeatureVersion = state.version.Load()
	return state.State.Apply(transaction, entry)
}

type versionedGroups struct {
	replication.Groups
	version *atomic.Uint32
}

func (groups versionedGroups) GetGroup(id ids.GroupID) replication.Group {
	return versionedGroup{groups.Groups.GetGroup(id), groups.version}
}

type versionedGroup struct {
	replication.Group
	version *atomic.Uint32
}

func (group versionedGroup) GetFeatureVersion() uint32 { return group.version.Load() }

// advanceSamples scans the shards for the requested samples, and runs one step of the control leader.
func (h *harness) advanceSamples() {
	for shard := range ids.ShardID(testShardCount) {
		pass := h.shards.SampleDrawer.BeginScan(checker.Scan{Shard: shard})
		if pass == nil {
			continue
		}
		var holders record.Holders
		store := h.groups.GetTestGroup(shard.Group()).CloneStore()
		testcheck.RequireNoError(h.t, metadata.ScanSegments(store, func(segment record.View) error {
			segment.ReadHolders(&holders)
			pass.ObserveSegment(segment, holders.GetAliases())
			return nil
		}))
		pass.Complete()
	}
	testcheck.RequireNoError(h.t, h.service.advanceSamples(h.t.Context()))
}

// requestExit includes the scans that would queue the moves.
func (h *harness) requestExit() {
	request := &controlpb.RequestExit{Alias: uint32(subject)}
	h.proposeCore(&controlpb.Command{Operation: &controlpb.Command_RequestExit{RequestExit: request}})
	h.advanceSamples()
}

// removePieces empties the slots of subject, as its exit does.
func (h *harness) removePieces() {
	lost, held := h.listPieces(subject)
	for _, piece := range slices.Concat(lost, held) {
		h.replaceHolder(piece, 0)
	}
}

// finishExit moves the remaining pieces, takes the role of the exit monitor, and reports whether subject may
// exit. Otherwise it is disqualified, or waits for the operator.
func (h *harness) finishExit() bool {
	h.t.Helper()
	h.setSetting("reputation.disqualify_delay", "10m")
	h.removePieces()
	h.runUntil("the verdict of the exit", time.Hour, func() bool {
		testcheck.RequireNoError(h.t, h.service.DiscloseExitSamples(h.t.Context(), []ids.NodeAlias{subject}))
		return h.state.AllowsExit(subject) || h.getReputation().Status >= reputation.StatusSuspendedByOperator
	})
	return h.state.AllowsExit(subject)
}

func keepPieces(kept []ids.PieceID) behavior {
	return func(challenge reputation.Challenge) reputation.Outcome {
		if slices.Contains(kept, challenge.Piece) {
			return reputation.OutcomePassed
		}
		return reputation.OutcomeNotFound
	}
}
