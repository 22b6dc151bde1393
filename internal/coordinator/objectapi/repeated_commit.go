package objectapi

import (
	"context"
	"errors"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// authorizeCommit is authorizeKeys for the request that commits the write with encodedTicket.
//
// An earlier attempt may have been applied before the key was revoked, the bucket deleted or the rate
// exceeded. A denial would tell the caller that nothing changed, so such a request gets the stored result.
// The ticket proves that its holder began the write, and nothing is proposed.
func (server *Server) authorizeCommit(
	ctx context.Context, bucketID uint64, keys []string, encodedTicket []byte, access controlapi.Access,
) (scope, error) {
	requested, denial := server.authorizeKeys(ctx, bucketID, keys, access)
	if denial == nil {
		return requested, nil
	}
	if requested.group == nil || errors.Is(denial, rpcerror.ErrUnavailable) || len(encodedTicket) == 0 {
		return scope{}, rpcerror.WithRefusalScope(denial, rpcerror.AttemptRefused)
	}
	requested.account = server.findTicketAccount(ctx, requested.bucket)
	issued, err := server.tickets.verifyTicket(encodedTicket, ticketKind(encodedTicket[0]), requested)
	if err != nil {
		return scope{}, denial
	}
	requested.storedResult, err = readGroup(ctx, requested.group, func(store kv.Reader) (*shardpb.Result, error) {
		return metadata.ReadStoredResult(store, issued.ID, issued.Deadline)
	})
	switch {
	case err != nil:
		return scope{}, rpcerror.WithRefusalScope(err, rpcerror.AttemptRefused)
	case requested.storedResult != nil:
		return requested, nil
	// A deleted bucket is sealed for good, and a result is stored until the deadline of its ticket.
	case errors.Is(denial, controlerror.ErrBucketNotFound) && requested.group.GetTime() < issued.Deadline:
		return scope{}, rpcerror.WithRefusalScope(denial, rpcerror.WriteRefused)
	default:
		return scope{}, denial
	}
}

// findTicketAccount returns the only account for which a ticket on bucket can be valid, or 0.
func (server *Server) findTicketAccount(ctx context.Context, bucket ids.BucketID) ids.AccountID {
	if record := server.config.Catalog.GetBucket(bucket); record != nil {
		return ids.AccountID(record.GetAccountId())
	}
	identity, _ := server.config.Authorizer.Authenticate(ctx) // No ticket is valid for account 0.
	return ids.AccountID(identity.Account.GetId())
}

// contentRequest is the commit of an object or a part.
type contentRequest interface {
	keyRequest
	GetContent() *metadatapb.Content
}

func (server *Server) authorizeContent(ctx context.Context, request contentRequest) (scope, error) {
	content := request.GetContent()
	encodedTicket := content.GetTicket()
	access := controlapi.AccessWrite
	switch {
	case content.GetSegment() != nil:
		encodedTicket = content.GetSegment().GetTicket()
	case content.GetSize() == 0:
		access = controlapi.AccessAddition // It adds a row, and no BeginSegment has checked the quota.
	}
	return server.authorizeCommit(ctx, request.GetBucketId(), []string{request.GetKey()}, encodedTicket, access)
}
