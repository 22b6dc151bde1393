package replication

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

type followerReadsKey struct{}

// WithFollowerReads returns a context in which a follower also accepts Read, OpenSnapshot and ReadShards. They stay
// linearizable. It is for a caller whose leader does not answer, and which needs nothing of the leader's memory.
func WithFollowerReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, followerReadsKey{}, true)
}

// AllowsFollowerReads reports whether ctx derives from WithFollowerReads.
func AllowsFollowerReads(ctx context.Context) bool { return ctx.Value(followerReadsKey{}) != nil }

type unconfirmedReadsKey struct{}

// WithUnconfirmedReads returns a context in which Read and OpenSnapshot omit their quorum round. A view then has every
// proposal that has returned on this replica, but lacks the entries of a successor of which it does not know yet.
func WithUnconfirmedReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, unconfirmedReadsKey{}, true)
}

// AllowsUnconfirmedReads reports whether ctx derives from WithUnconfirmedReads.
func AllowsUnconfirmedReads(ctx context.Context) bool { return ctx.Value(unconfirmedReadsKey{}) != nil }

// confirmRead returns once the store reflects every entry that was committed before the call, unless ctx waives that.
func (g *hostedGroup) confirmRead(ctx context.Context) error {
	if AllowsFollowerReads(ctx) {
		return g.host.confirmReads(ctx, []ids.GroupID{g.id})
	}
	if err := g.checkRequest(ctx); err != nil || AllowsUnconfirmedReads(ctx) {
		return err
	}
	_, err := g.awaitFuture(ctx, g.joinRead(), consensus.ErrNotLeader)
	return err
}

// confirmReads is confirmRead for groups, which must not be empty. Their quorum rounds share their messages.
func (h *Host) confirmReads(ctx context.Context, groups []ids.GroupID) error {
	startRead := (*consensus.Node).ReadOnAnyVoter
	if !AllowsFollowerReads(ctx) {
		startRead = (*consensus.Node).Read
		for _, id := range groups {
			if err := h.groups[id].checkRequest(ctx); err != nil {
				return err
			}
		}
	}
	pending := newFuture()
	// The node runs the completions, so h.mutex guards remainingCount.
	remainingCount := len(groups)
	completeGroup := func(_ any, err error) {
		remainingCount--
		if remainingCount == 0 || remainingCount > 0 && err != nil {
			remainingCount = 0
			pending.complete(nil, err)
		}
	}
	h.requests.Push(func(node *consensus.Node) {
		for _, id := range groups {
			startRead(node, id, completeGroup)
		}
	})
	_, err := h.groups[groups[0]].awaitFuture(ctx, pending, consensus.ErrNotLeader)
	return err
}
