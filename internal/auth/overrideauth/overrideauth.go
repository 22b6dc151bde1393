// Package overrideauth authorizes a recovery override by the key of the cluster's certificate authority.
// An admin certificate does not suffice, because a coordinator without a quorum may lack its revocation.
package overrideauth

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// metadataKey holds the signature. It is not a field of the request, which the admin log records.
const metadataKey = "nimbara-override-signature-bin"

var errUnsigned = fmt.Errorf("an override needs a signature by authority_key of the cluster's secrets: %w",
	rpcerror.ErrPermissionDenied)

// formatMessage returns the signed bytes. They are no DER structure, so no signature is valid for a certificate.
func formatMessage(coordinatorName string, request *replicationpb.OverrideRecoveryRequest) []byte {
	return fmt.Appendf(nil, "nimbara override v1 %q %d %t %q",
		coordinatorName, request.Epoch, request.IsControlOnly, request.ExcludedMembers)
}

// SignRequest returns the context with which the coordinator coordinatorName accepts request, if authority is
// its active one. A context may have the signatures of several authorities.
func SignRequest(
	ctx context.Context, authority pki.KeyPair, coordinatorName string, request *replicationpb.OverrideRecoveryRequest,
) (context.Context, error) {
	parsed, err := authority.Parse()
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	key, isEd25519 := parsed.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("the authority key has type %T, expected Ed25519", parsed.PrivateKey)
	}
	signature := ed25519.Sign(key, formatMessage(coordinatorName, request))
	return metadata.AppendToOutgoingContext(ctx, metadataKey, string(signature)), nil
}

// NewInterceptor returns the interceptor by which the coordinator coordinatorName refuses an override unless
// one of its signatures is by the result of getAuthority.
func NewInterceptor(getAuthority func() *x509.Certificate, coordinatorName string) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		override, isOverride := request.(*replicationpb.OverrideRecoveryRequest)
		if !isOverride {
			return handler(ctx, request)
		}
		signatures := metadata.ValueFromIncomingContext(ctx, metadataKey)
		message := formatMessage(coordinatorName, override)
		isValid := func(signature string) bool {
			return getAuthority().CheckSignature(x509.PureEd25519, message, []byte(signature)) == nil
		}
		if !slices.ContainsFunc(signatures, isValid) {
			return nil, errUnsigned
		}
		return handler(ctx, request)
	}
}
