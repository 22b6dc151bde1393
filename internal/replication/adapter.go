package replication

import (
	"context"
	"io"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// hostAdapter implements consensus.Environment and transport.Handler, and keeps
// their methods out of the API of Host.
type hostAdapter struct{ host *Host }

func (a hostAdapter) GetElapsed() time.Duration { return time.Since(a.host.startTime) }

func (hostAdapter) GetWallTime() time.Time { return time.Now() }

func (a hostAdapter) Send(member string, message consensus.Message) {
	a.host.transport.Send(member, message)
}

func (a hostAdapter) WriteLog(write consensus.LogWrite) {
	a.host.newLogWrites = append(a.host.newLogWrites, write)
}

func (a hostAdapter) Apply(task consensus.ApplyTask) { a.host.queueApply(task) }

func (a hostAdapter) SendSnapshot(member string, header *pb.SnapshotHeader) {
	a.host.snapshotSends.Push(snapshotSend{member, header})
}

func (a hostAdapter) Publish(group ids.GroupID, view consensus.View) {
	a.host.groups[group].publish(view)
}

func (a hostAdapter) GetClusterID() uint64 { return a.host.clusterID.Load() }

func (a hostAdapter) ReceiveMessages(member string, messages []consensus.Message) {
	a.host.updateNode(func(node *consensus.Node) {
		for _, message := range messages {
			node.Receive(member, message)
		}
	})
}

func (a hostAdapter) RecordAddress(member, address string) {
	a.host.recordAnnouncedAddress(member, address)
}

func (a hostAdapter) ReportRefusal(member string) {
	a.host.updateNode(func(node *consensus.Node) { node.SuspectMember(member) })
}

func (a hostAdapter) ReceiveSnapshot(ctx context.Context, member string, dump io.Reader) error {
	return a.host.useStorage(func() error { return a.host.receiveSnapshot(ctx, member, dump) })
}
