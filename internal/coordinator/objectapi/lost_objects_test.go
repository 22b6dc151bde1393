package objectapi

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/metadatapb"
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

func TestDeletionOfALostVersionMakesNoOlderOneCurrent(t *testing.T) {
	f := newFixture(t, 140)
	f.config.SynchronizeControl = func(context.Context) error { return nil }
	f.config.NewLossAssessor = control.NewState().NewLossAssessor
	configuration := &metadatapb.BucketConfiguration{Revision: 1, Versioning: metadatapb.Versioning_VERSIONING_ENABLED}
	_, err := (&shardService{server: f.Server}).ConfigureBucket(t.Context(),
		&shardpb.ConfigureBucketRequest{Command: &shardpb.ConfigureBucket{BucketId: 1, Configuration: configuration}})
	f.expectError(err, nil)
	var versions [3]*metadatapb.Object
	for index := range versions {
		versions[index] = f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80))).GetObject()
	}
	target, err := f.authorizeKeys(t.Context(), 1, []string{"key"}, controlapi.AccessWrite)
	f.expectError(err, nil)
	service := &lostObjectService{server: f.Server}
	for _, lost := range versions[1:] {
		f.expectError(service.deleteVersion(t.Context(), target, lost.GetVersionId(), lost.GetVersion()), nil)
	}
	page, err := f.ListObjects(t.Context(), &metadatapb.ListObjectsRequest{BucketId: 1, IncludesVersions: true})
	f.expectError(err, nil)
	listed := page.GetObjects()
	if len(listed) != 2 || !listed[0].GetIsDeleteMarker() || listed[1].GetVersionId() != versions[0].GetVersionId() {
		t.Fatalf("the versions are %v, expected a delete marker and %v", listed, versions[0])
	}
	// A client of feature version 3 would take a delete marker for an empty object.
	_, err = f.HeadObject(t.Context(), &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key"})
	f.expectError(err, objecterror.ErrObjectNotFound)
}

func TestDeletionOfALostVersionKeepsTheNullVersion(t *testing.T) {
	f := newFixture(t, 140)
	setVersioning := func(revision uint64, versioning metadatapb.Versioning) {
		configuration := &metadatapb.BucketConfiguration{Revision: revision, Versioning: versioning}
		_, err := (&shardService{server: f.Server}).ConfigureBucket(t.Context(),
			&shardpb.ConfigureBucketRequest{Command: &shardpb.ConfigureBucket{BucketId: 1, Configuration: configuration}})
		f.expectError(err, nil)
	}
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	setVersioning(1, metadatapb.Versioning_VERSIONING_ENABLED)
	lost := f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80))).GetObject()
	setVersioning(2, metadatapb.Versioning_VERSIONING_SUSPENDED)
	target, err := f.authorizeKeys(t.Context(), 1, []string{"key"}, controlapi.AccessWrite)
	f.expectError(err, nil)
	service := &lostObjectService{server: f.Server}

	upgrading := target
	upgrading.group = version4Group{target.group}
	f.expectError(service.deleteVersion(t.Context(), upgrading, lost.GetVersionId(), lost.GetVersion()), feature.ErrUnsupported)
	f.expectError(service.deleteVersion(t.Context(), target, lost.GetVersionId(), lost.GetVersion()), nil)
	for versionID, expected := range map[string]error{
		"null": nil, "": objecterror.ErrObjectNotFound, lost.GetVersionId(): objecterror.ErrVersionNotFound,
	} {
		_, err = f.HeadObject(t.Context(), &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key", VersionId: versionID})
		f.expectError(err, expected)
	}
}

type version4Group struct{ replication.Group }

func (version4Group) GetFeatureVersion() uint32 { return feature.Version4 }
