package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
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

func (h *Host) sendSnapshot(ctx context.Context, send snapshotSend) error {
	group := h.groups[send.header.Group]
	view := group.store.OpenView()
	defer view.Close()
	isRequested := false
	h.updateNode(func(node *consensus.Node) { isRequested = node.IsSnapshotRequested(send.header) })
	if !isRequested || view.Record.ReplicaId != send.header.FromReplicaId {
		return errors.New("the replica does not lead in the term of the request")
	}
	send.header.State = view.Record.State
	return h.transport.StreamSnapshot(ctx, send.member, func(destination io.Writer) error {
		return storage.WriteDump(destination, send.header, view)
	})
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
	isAccepted := false
	h.updateNode(func(node *consensus.Node) { isAccepted = node.ReceiveSnapshot(member, dump.Header, rows) })
	if !isAccepted {
		return rows.Discard()
	}
	return nil
}
