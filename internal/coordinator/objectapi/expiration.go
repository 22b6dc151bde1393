package objectapi

import (
	"bytes"
	"context"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// getLifecycleRules returns those of the local control replica, which may lag.
func (server *Server) getLifecycleRules(bucket ids.BucketID) []*metadatapb.LifecycleRule {
	return server.config.Catalog.GetBucket(bucket).GetProperties().GetLifecycle().GetRules()
}

// describeExpiration sets the expiration of object, which is a current version with attributes.
func (server *Server) describeExpiration(
	bucket ids.BucketID, object *metadatapb.Object, attributes *metadatapb.Attributes,
) {
	rules := server.getLifecycleRules(bucket)
	if len(rules) == 0 || object.GetIsDeleteMarker() {
		return
	}
	policy := lifecycle.Policy{Rules: rules, Day: settings.LifecycleDay.Get(server.getView().Settings)}
	object.Expiration = policy.FindExpiration(&metadatapb.Object{
		Key: object.GetKey(), Size: object.GetSize(), ModifiedUnixNanos: object.GetModifiedUnixNanos(),
		Attributes: attributes,
	})
}

// describeResultExpiration is describeExpiration for the result of a write, which lacks the tags. If a rule needs
// them, it reads them. The write has succeeded, so a failure of that read only omits the expiration.
func (server *Server) describeResultExpiration(ctx context.Context, scope scope, object *metadatapb.Object) {
	if !lifecycle.DependsOnTags(server.getLifecycleRules(scope.bucket)) {
		server.describeExpiration(scope.bucket, object, nil)
		return
	}
	current, err := readGroup(ctx, scope.group, func(store kv.Reader) (*metadatapb.Object, error) {
		latest, err := metadata.ReadVersion(store, scope.bucket, object.GetKey(), "")
		return latest.Info, err
	})
	if err == nil && bytes.Equal(current.GetVersion(), object.GetVersion()) {
		server.describeExpiration(scope.bucket, object, current.GetAttributes())
	}
}
