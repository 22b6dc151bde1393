package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// precheckLifetime is short beside node.offline_timeout, by which the facts lag anyway.
	precheckLifetime = 2 * time.Second
	// largePrecheckLifetime replaces it above maxAppliedCheckSegments. A slow precheck then fails no commit that
	// its apply deadline permits.
	largePrecheckLifetime = objectlimit.ApplyTimeout
	// maxAppliedCheckSegments keeps the check in apply below about 15 ms, from feature.Version5 on.
	maxAppliedCheckSegments = 4096
	// Content below these limits has fewer segments, unless its client has chosen small ones.
	minPrecheckedPartCount  = 32
	minPrecheckedStreamSize = 64 << 30
)

var errPrecheckRequired = errors.New("the content needs a recent check of its health")

// checkContentHealth rejects the content of a stream or a part if one of its segments has
// fallen below ids.MinimumCommitPieces since its commit. Excess slots count, because a
// change of topology destroys no piece. So do those on exiting nodes, which remain
// audited and cannot exit before every piece, also of an unfinished upload, is replaced.
func checkContentHealth(store kv.Reader, nodes *fleet.Table, content *shardpb.ContentRef, featureVersion uint32) error {
	isCounted := fleet.Facts.IsRetrievable
	if featureVersion < feature.Version4 {
		isCounted = fleet.Facts.IsHealthy
	}
	var holders record.Holders
	return visitContentSegments(store, content, func(view record.View) error {
		view.ReadHolders(&holders)
		health := 0
		for _, alias := range holders.GetAliases() {
			if isCounted(nodes.GetFacts(alias)) {
				health++
			}
		}
		if health < ids.MinimumCommitPieces {
			return reject(
				shardpb.Rejection_REJECTION_TOO_FEW_PIECES,
				"segment %s has %d healthy pieces, expected at least %d",
				view.GetID(),
				health,
				ids.MinimumCommitPieces,
			)
		}
		return nil
	})
}

// checkHealth is checkContentHealth for contents with segmentCount segments, unless the proposer has just run it.
// A segment that was added since then was checked by its own commit.
func (apply *applier) checkHealth(segmentCount int, contents ...*shardpb.ContentRef) error {
	precheckAge := apply.now.Sub(apply.healthCheckedAt)
	isLarge := apply.featureVersion >= feature.Version5 && segmentCount > maxAppliedCheckSegments
	switch {
	case isLarge && (apply.healthCheckedAt == 0 || precheckAge > largePrecheckLifetime):
		return reject(shardpb.Rejection_REJECTION_PRECHECK_REQUIRED, "%d segments", segmentCount)
	case isLarge && apply.healthFailure != "":
		return reject(shardpb.Rejection_REJECTION_TOO_FEW_PIECES, "%s", apply.healthFailure)
	case isLarge, apply.healthCheckedAt != 0 && apply.healthFailure == "" && precheckAge <= precheckLifetime:
		return nil
	}
	for _, content := range contents {
		if err := checkContentHealth(apply.store, apply.nodes, content, apply.featureVersion); err != nil {
			return err
		}
	}
	return nil
}

// ProposeContent calls propose for mutation, which commits an object, a part or an upload. It checks the segments of
// large content first, and again whenever the shard requires that, so that the check delays no other entry.
func ProposeContent(ctx context.Context, group replication.Group, getNodes func() *fleet.Table, mutation *shardpb.Mutation,
	propose func() (*shardpb.Result, error),
) (*shardpb.Result, error) {
	needsPrecheck := len(mutation.GetCompleteUpload().GetParts()) >= minPrecheckedPartCount ||
		mutation.GetCommitObject().GetContent().GetStreamSize() >= minPrecheckedStreamSize
	for { // The deadlines of mutation end the loop.
		if needsPrecheck {
			if err := precheckHealth(ctx, group, getNodes(), mutation); err != nil {
				return nil, err
			}
		}
		result, err := propose()
		needsPrecheck = errors.Is(err, errPrecheckRequired)
		if !needsPrecheck {
			return result, err
		}
	}
}

// precheckHealth records its outcome in mutation. Below feature.Version5, the entry repeats a check that has failed.
func precheckHealth(ctx context.Context, group replication.Group, nodes *fleet.Table, mutation *shardpb.Mutation) error {
	return group.Read(ctx, func(store kv.Reader, now clustertime.Time) error {
		featureVersion := group.GetFeatureVersion()
		result, err := convertRejection(nil, checkMutationHealth(store, nodes, mutation, featureVersion))
		if err != nil || result != nil && featureVersion < feature.Version5 {
			return err
		}
		mutation.HealthCheckedAt = int64(now)
		mutation.HealthFailure = result.GetDetail()
		if result == nil {
			return nil
		}
		// The rejection is final, so it must not follow from a table that lacks nodes of the shard's.
		shardEpoch, err := ReadFleetEpoch(store)
		if err == nil && nodes.GetEpoch() < shardEpoch {
			err = fmt.Errorf("the fleet epoch is %d, expected at least %d: %w", nodes.GetEpoch(), shardEpoch, rpcerror.ErrUnavailable)
		}
		return err
	})
}

func checkMutationHealth(store kv.Reader, nodes *fleet.Table, mutation *shardpb.Mutation, featureVersion uint32) error {
	if content := cmp.Or(mutation.GetCommitObject().GetContent(), mutation.GetCommitPart().GetContent()); content != nil {
		return checkContentHealth(store, nodes, &shardpb.ContentRef{StreamId: content.GetStreamId()}, featureVersion)
	}
	complete := mutation.GetCompleteUpload()
	for _, part := range complete.GetParts() {
		row, err := readRow[shardpb.PartRow](
			store, makePartKey(tablePendingPart, complete.GetUploadId(), part.GetNumber()),
		)
		if err != nil {
			return err
		}
		if err := checkContentHealth(store, nodes, row.GetContent(), featureVersion); err != nil {
			return err
		}
	}
	return nil
}
