package metadata

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// precheckLifetime is short beside node.offline_timeout, by which the facts lag anyway.
	precheckLifetime = 2 * time.Second
	// Content below these limits has at most a few thousand segments, whose check delays
	// the shard by a few milliseconds.
	minPrecheckedPartCount  = 32
	minPrecheckedStreamSize = 64 << 30
)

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

// checkHealth is checkContentHealth, unless PrecheckHealth has just run it. A segment that
// was added since then was checked by its own commit.
func (apply *applier) checkHealth(content *shardpb.ContentRef) error {
	if apply.healthCheckedAt != 0 && apply.now.Sub(apply.healthCheckedAt) <= precheckLifetime {
		return nil
	}
	return checkContentHealth(apply.store, apply.nodes, content, apply.featureVersion)
}

// PrecheckHealth checks the segments of a large object before mutation commits it, so that
// the check does not delay the shard's other entries. After any failure it leaves mutation
// unchanged: the entry then repeats the check and stores the outcome.
func PrecheckHealth(ctx context.Context, group replication.Group, nodes *fleet.Table, mutation *shardpb.Mutation) {
	isLarge := len(mutation.GetCompleteUpload().GetParts()) >= minPrecheckedPartCount ||
		mutation.GetCommitObject().GetContent().GetStreamSize() >= minPrecheckedStreamSize
	if !isLarge {
		return
	}
	_ = group.Read(ctx, func(store kv.Reader, now clustertime.Time) error {
		err := checkMutationHealth(store, nodes, mutation, group.GetFeatureVersion())
		if err == nil {
			mutation.HealthCheckedAt = int64(now)
		}
		return err
	})
}

func checkMutationHealth(store kv.Reader, nodes *fleet.Table, mutation *shardpb.Mutation, featureVersion uint32) error {
	if commit := mutation.GetCommitObject(); commit != nil {
		stream := &shardpb.ContentRef{StreamId: commit.GetContent().GetStreamId()}
		return checkContentHealth(store, nodes, stream, featureVersion)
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
