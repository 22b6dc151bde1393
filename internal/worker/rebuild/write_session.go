package rebuild

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// From minParallelWrites, another goroutine submits a call. The delivery's own limits the rate of small segments.
	minParallelWrites = 16
	// sessionSpan is the period whose writes share a session, which compares them to find the stragglers.
	sessionSpan = time.Second
)

type writeSession struct {
	*pacedSession
	urgentHealth int
	createdAt    time.Time
	// activeCount counts the writes that have not ended.
	activeCount int
	stop        context.CancelFunc
}

type writeSessions struct {
	open map[*writeSession]struct{}
	// latest is indexed by urgentHealth.
	latest [nonUrgentHealth + 1]*writeSession
}

// sendCall passes a call to a session. It cancels the writes whose pieces have ended or are not in memory.
func (delivery *delivery) sendCall(call *writeCall) {
	writes := make([]*pieceWrite, 0, len(call.writes))
	for _, write := range call.writes {
		if write.piece.hasEnded || write.piece.blocks == nil {
			write.Outcome = transfer.OutcomeCanceled
			delivery.endWrite(write)
		} else {
			writes = append(writes, write)
		}
	}
	if len(writes) == 0 {
		return
	}
	session := delivery.getSession(call)
	session.activeCount += len(writes)
	call.session = session
	if len(writes) < minParallelWrites {
		session.addPieceWrites(writes)
		return
	}
	// A cancellation that precedes this goroutine has no effect, which costs at most a duplicate write.
	delivery.worker.goroutines.Go(func() { session.addPieceWrites(writes) })
}

// addPieceWrites reads only the fields of a piece that are constant while it has a write.
func (session *writeSession) addPieceWrites(writes []*pieceWrite) {
	now := time.Now()
	transfers := make([]*transfer.Write, len(writes))
	for index, write := range writes {
		piece := write.piece
		write.Segment = &piece.task.segment
		write.Number = piece.number
		write.CommitDeadline = piece.task.lease.getCommitDeadline(now)
		write.Path = piece.path[:]
		write.Data = piece.blocks[0].Bytes
		write.Blocks = listBlockBytes(piece.blocks[1:])
		write.Traffic = &piece.task.lease.bytesWritten
		write.Tag = write
		transfers[index] = &write.Write
	}
	session.AddWrites(transfers...)
}

func (delivery *delivery) getSession(call *writeCall) *writeSession {
	urgentHealth := nonUrgentHealth
	if call.isUrgent {
		urgentHealth = call.health
	}
	session := delivery.sessions.latest[urgentHealth]
	if session != nil && delivery.now.Sub(session.createdAt) < sessionSpan && session.isUrgent.Load() == call.isUrgent {
		return session
	}
	ctx, stop := context.WithCancel(delivery.ctx)
	session = &writeSession{
		pacedSession: delivery.worker.newSession(nodeload.Write, urgentHealth, func() {}),
		urgentHealth: urgentHealth, createdAt: delivery.now, stop: stop,
	}
	delivery.sessions.latest[urgentHealth] = session
	delivery.sessions.open[session] = struct{}{}
	delivery.worker.goroutines.Go(func() {
		defer session.Close()
		for {
			events, err := session.Wait(ctx)
			if err != nil {
				return
			}
			delivery.postEvent(func() { delivery.handleWrites(session, events) })
		}
	})
	return session
}

// updateSessionHealths orders the calls that still wait within this process by the current health of their segments.
func (delivery *delivery) updateSessionHealths() {
	lowestHealths := map[*writeSession]int{}
	for target := range delivery.queue.activeTargets {
		for _, call := range target.calls {
			if call.session == nil {
				continue
			}
			health := ids.TotalPieces
			isUrgent := false
			for _, write := range call.writes {
				health = min(health, write.piece.task.health, delivery.threshold)
				isUrgent = isUrgent || write.piece.task.isUrgent
			}
			if lowestHealth, found := lowestHealths[call.session]; isUrgent && (!found || health < lowestHealth) {
				lowestHealths[call.session] = health
			}
		}
	}
	for session, health := range lowestHealths {
		if health < session.urgentHealth || delivery.now.Sub(session.createdAt) >= sessionSpan {
			session.setUrgentHealth(health)
		}
	}
}
