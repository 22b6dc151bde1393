package controlapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxConcurrentRounds lets one account reach bucketChangeLimit at a round trip of 70 ms. A round that waits for an
// outage counts only for its first second.
const maxConcurrentRounds = 16

// shardRounds divides the calls that configure or seal a bucket in every shard between accounts. The shards admit
// them without a gate, and the burst of bucketChangeLimit would start 1,000 rounds at once.
type shardRounds struct {
	gate       *overload.Gate
	shardCount int
}

func newShardRounds(shardCount int) shardRounds {
	return shardRounds{
		gate:       overload.NewGate(overload.Limits{PermitCount: maxConcurrentRounds}),
		shardCount: shardCount,
	}
}

// admitRound waits until a round for bucket may start. Another one may have done its work meanwhile.
func (rounds shardRounds) admitRound(ctx context.Context, bucket *controlpb.Bucket) (release func(), err error) {
	release, err = rounds.gate.AcquirePermit(fairshare.WithAdmittedAccount(ctx, bucket.AccountId), false)
	if err != nil {
		return nil, fmt.Errorf("%w: call the shards of bucket %q: %s", rpcerror.ErrUnavailable, bucket.Name, err.Error())
	}
	return release, nil
}
