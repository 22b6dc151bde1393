package objectapi

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/settings"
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
