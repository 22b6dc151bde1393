package controlapi

import (
	"context"
	"log/slog"
	"strings"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// LogCustomerChange records who has requested a change, and its result. The Go client bypasses the gateways,
// so only a coordinator sees every such request. The caller bounds the rate.
func LogCustomerChange(
	ctx context.Context, logger *slog.Logger, identity Identity, operation string, err error, attributes ...any,
) {
	logger = logger.With("operation", operation, "account", identity.Account.GetName(), "key_id", identity.Key.GetId())
	if caller, found := peer.FromContext(ctx); found {
		logger = logger.With("client", caller.Addr.String())
	}
	if name := peerauth.GetPeer(ctx).Name; name != "" {
		logger = logger.With("gateway", name)
	}
	if err != nil {
		attributes = append(attributes, "error", err)
	}
	logger.InfoContext(ctx, "customer change", attributes...)
}

// listChangedFields omits the values, because lifecycle rules can have a megabyte.
func listChangedFields(change *metadatapb.BucketChange) string {
	var names []string
	change.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		names = append(names, string(field.Name()))
		return true
	})
	return strings.Join(names, ",")
}

// These limits keep a bulk deletion from displacing the other lines of a coordinator's log.
var (
	deletionLinesPerSource  = rateLimit{perSecond: 1.0 / 60, burst: 1}
	deletionLinesPerAccount = rateLimit{perSecond: 1, burst: 100}
)

type deletionSource struct {
	accessKey string
	bucketID  uint64
}

// DeletionLog shows which access keys delete objects without a gateway. The zero value is ready for use.
type DeletionLog struct {
	sourceRates  keyedLimiter[deletionSource]
	accountRates keyedLimiter[uint64]
}

// AdmitLine reports whether a deletion by identity is to be logged.
func (log *DeletionLog) AdmitLine(ctx context.Context, identity Identity, bucketID uint64) bool {
	return peerauth.GetPeer(ctx).Role != pki.RoleGateway &&
		log.sourceRates.takeToken(deletionSource{identity.Key.GetId(), bucketID}, deletionLinesPerSource) &&
		log.accountRates.takeToken(identity.Account.GetId(), deletionLinesPerAccount)
}
