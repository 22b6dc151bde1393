package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/storage"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxSnapshotSends bounds the disk and network load of concurrent transfers to one member.
	// A limit that members shared would let one with a hung disk block the others.
	maxSnapshotSends = 2
	// snapshotRetryDelay precedes the report of a failed transfer, after which the
	// leader retries at once.
	snapshotRetryDelay = time.Second
)

type snapshotSend struct {
	member string
	header *pb.SnapshotHeader
}

func (h *Host) runSnapshotSends(ctx context.Context) error {
	var transfers sync.WaitGroup
	defer transfers.Wait()
	memberPermits := map[string]chan struct{}{}
	return h.snapshotSends.Consume(ctx, func(sends []snapshotSend) error {
		for _, send := range sends {
			if memberPermits[send.member] == nil {
				memberPermits[send.member] = make(chan struct{}, maxSnapshotSends)
			}
			permits := memberPermits[send.member]
			transfers.Go(func() {
				permits <- struct{}{}
				err := h.sendSnapshot(ctx, send)
				<-permits
				if err != nil && ctx.Err() == nil {
					h.config.Logger.Warn("snapshot transfer failed",
						"group", ids.GroupID(send.header.Group).String(), "member", send.member, "error", err)
					_ = poll.SleepFor(ctx, snapshotRetryDelay)
				}
				h.updateNode(func(node *consensus.Node) { node.FinishSnapshotSend(send.header, err == nil) })
			})
		}
		return nil
	})
}

// openSnapshotView sets header.State. The view is of the history in which the snapshot was requested, because
// the replica still leads in that term afterwards.
func (g *hostedGroup) openSnapshotView(header *pb.SnapshotHeader) (*storage.View, error) {
	view := g.store.OpenView()
	isRequested := false
	g.host.updateNode(func(node *consensus.Node) { isRequested = node.IsSnapshotRequested(header) })
	if !isRequested || view.Record.ReplicaId != header.FromReplicaId {
		return nil, errors.Join(errors.New("the replica does not lead in the term of the request"), view.Close())
	}
	header.State = view.Record.State
	return view, nil
}

func (h *Host) sendSnapshot(ctx context.Context, send snapshotSend) error {
	group := h.groups[send.header.Group]
	view, err := group.openSnapshotView(send.header)
	if err != nil {
		return err
	}
	defer view.Close()
	return h.transport.StreamSnapshot(ctx, send.member, func(destination io.Writer) error {
		return group.writeSnapshot(destination, send.header, view)
	})
}

// writeSnapshot writes view, and then deltas until the log continues the last one. If the link is faster
// than the writes, each is smaller than the one before. Otherwise it stops, so that other groups get the link.
func (g *hostedGroup) writeSnapshot(destination io.Writer, header *pb.SnapshotHeader, view *storage.View) error {
	err := storage.WriteDump(destination, header, view)
	previousByteCount := math.MaxInt
	for err == nil && g.host.needsSnapshotDelta(header) {
		previous := view
		view, err = g.openSnapshotView(header)
		if err != nil {
			return errors.Join(err, previous.Close())
		}
		counter := &countingWriter{Writer: destination}
		err = errors.Join(storage.WriteDelta(counter, header, previous, view), previous.Close())
		if counter.byteCount >= previousByteCount {
			break
		}
		previousByteCount = counter.byteCount
	}
	return errors.Join(err, view.Close())
}

type countingWriter struct {
	io.Writer
	byteCount int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	return w.Writer.Write(data)
}

func (h *Host) needsSnapshotDelta(header *pb.SnapshotHeader) (needsDelta bool) {
	h.updateNode(func(node *consensus.Node) { needsDelta = node.NeedsSnapshotDelta(header) })
	return needsDelta
}

func (h *Host) receiveSnapshot(ctx context.Context, member string, source io.Reader) error {
	dump, err := storage.NewDumpReader(source)
	if err != nil {
		return err
	}
	if int(dump.Header.Group) >= len(h.groups) {
		return fmt.Errorf("snapshot is for group %d, but the cluster has %d groups", dump.Header.Group, len(h.groups))
	}
	rows, err := h.disk.state.Stage(ctx, dump)
	if err != nil {
		return err
	}
	header, err := rows.ApplyDeltas(dump)
	if err != nil {
		return errors.Join(err, rows.Discard())
	}
	dump.Header.State = header.State
	isAccepted := false
	h.updateNode(func(node *consensus.Node) { isAccepted = node.ReceiveSnapshot(member, dump.Header, rows) })
	if !isAccepted {
		return rows.Discard()
	}
	return nil
}
