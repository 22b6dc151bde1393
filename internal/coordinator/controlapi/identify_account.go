package controlapi

import (
	"context"
	"crypto/subtle"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// IdentifyAccount returns the account whose credential is in the gRPC metadata of ctx, according to the local
// replica. It never waits and authorizes nothing, so it only selects the queue of a request.
func (authorizer *Authorizer) IdentifyAccount(ctx context.Context) (account ids.AccountID, isValid bool) {
	accessKeys := metadata.ValueFromIncomingContext(ctx, AccessKeyHeader)
	secrets := metadata.ValueFromIncomingContext(ctx, SecretKeyHeader)
	if len(accessKeys) != 1 || len(secrets) != 1 {
		return 0, false
	}
	key := authorizer.replica.state.GetKey(accessKeys[0])
	if key == nil || subtle.ConstantTimeCompare([]byte(secrets[0]), []byte(authorizer.getSecret(key))) != 1 {
		return 0, false
	}
	return ids.AccountID(key.GetAccountId()), true
}
