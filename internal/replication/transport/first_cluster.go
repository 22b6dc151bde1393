package transport

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

var errTwoClusters = errors.New("two clusters have contacted this empty coordinator, so its member list may be that " +
	"of the other one: stop the coordinators that a restore has superseded, and start it again")

// admitHello returns the gRPC error that must end the stream or the snapshot of hello, or nil.
func (t *Transport) admitHello(hello *pb.Hello, isSnapshot bool) error {
	err := t.checkHello(hello)
	if err == nil {
		err = t.recordContact(hello.ClusterId, isSnapshot)
	}
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// recordContact notes a stream or a snapshot of the cluster clusterID. An empty coordinator keeps the member
// list with the highest version in memory, and passes it on once it has a replica. The versions of two clusters
// are unrelated, so a process that both have contacted must not get a replica. A restart discards the list.
func (t *Transport) recordContact(clusterID uint64, isSnapshot bool) error {
	if clusterID == 0 || t.config.Handler.GetClusterID() != 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contactedClusterIDs[clusterID] = true
	t.wasOfferedSnapshot = t.wasOfferedSnapshot || isSnapshot
	if len(t.contactedClusterIDs) == 1 || !t.wasOfferedSnapshot {
		return nil
	}
	select {
	case t.clusterConflicts <- errTwoClusters:
	default:
	}
	return errTwoClusters
}

// WaitForClusterConflict returns nil once ctx is canceled, or an error that must end the process.
func (t *Transport) WaitForClusterConflict(ctx context.Context) error {
	select {
	case err := <-t.clusterConflicts:
		return err
	case <-ctx.Done():
		return nil
	}
}
