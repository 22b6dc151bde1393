package peerauth

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/nimbara/nimbara/internal/base/bootclock"
)

// replyLog dates the requests of a client that sends each only after the handshake, and after the reply to the last.
// A request's arrival is no evidence of that time, because TCP retransmits it after a partition of minutes.
type replyLog struct {
	mutex sync.Mutex
	// repliedAt is the time of bootclock at the last RecordReply, or else at the start of the handshake.
	repliedAt time.Time
	hasReply  bool
}

func (info AuthInfo) getReplyLog() *replyLog { return info.replies }

func findReplyLog(ctx context.Context) *replyLog {
	if connection, found := peer.FromContext(ctx); found {
		if info, isVerified := connection.AuthInfo.(interface{ getReplyLog() *replyLog }); isVerified {
			return info.getReplyLog()
		}
	}
	return nil
}

// GetEarliestSendTime returns a time of bootclock before which the client did not send the request of ctx. idleDuration
// is the client's statement of the time from the previous reply to that request.
func GetEarliestSendTime(ctx context.Context, idleDuration time.Duration) time.Time {
	now := bootclock.Now()
	replies := findReplyLog(ctx)
	if replies == nil {
		return now
	}
	replies.mutex.Lock()
	defer replies.mutex.Unlock()
	if !replies.hasReply {
		return replies.repliedAt
	}
	return replies.repliedAt.Add(min(max(idleDuration, 0), now.Sub(replies.repliedAt)))
}

// RecordReply states that the reply to the request of ctx is about to be sent.
func RecordReply(ctx context.Context) {
	if replies := findReplyLog(ctx); replies != nil {
		replies.mutex.Lock()
		defer replies.mutex.Unlock()
		replies.repliedAt = bootclock.Now()
		replies.hasReply = true
	}
}
