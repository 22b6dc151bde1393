package objectapi

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestDeletionOfALostObjectReportsAConcurrentOverwrite(t *testing.T) {
	f := newFixture(t, 140)
	f.config.SynchronizeControl = func(context.Context) error { return nil }
	f.config.NewLossAssessor = control.NewState().NewLossAssessor
	version := f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80))).GetObject().GetVersion()
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	service := &lostObjectService{server: f.Server}
	for key, expected := range map[string]error{"key": errObjectNotLost, "deleted": nil} {
		_, err := service.DeleteLostObject(t.Context(),
			&shardpb.DeleteLostObjectRequest{BucketId: 1, Key: key, Version: version})
		f.expectError(err, expected)
	}
}
