package security

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/eventpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// maxLoggedRequestSize holds a command for 200,000 nodes. A larger request is refused.
	maxLoggedRequestSize = 2 << 20
	// maxLoggedTextSize bounds an outcome, and the piece lists of a reconciliation.
	maxLoggedTextSize = 4096
	// outcomeTimeout is the time for which a reply waits for the record of its outcome.
	outcomeTimeout = time.Second
	// maxDeferredCount bounds the records that wait for a control leader. Further ones
	// appear only in the process's log.
	maxDeferredCount = 1024
)

// ChangeLog records the calls that change the cluster in the control group.
type ChangeLog struct {
	pb.UnimplementedChangeLogServer
	group    replication.Group
	peers    *router.Router
	logger   *slog.Logger
	deferred chan *pb.AdminChange
}

// NewChangeLog returns a log in group, the control group. It needs Register and Run.
func NewChangeLog(group replication.Group, peers *router.Router, logger *slog.Logger) *ChangeLog {
	deferred := make(chan *pb.AdminChange, maxDeferredCount)
	return &ChangeLog{group: group, peers: peers, logger: logger, deferred: deferred}
}

// Register adds the ChangeLog service.
func (log *ChangeLog) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterChangeLogServer(registrar, log)
}

// InterceptChange replicates a record before it calls handler, so that no crash leaves a
// change without one. It adds the outcome afterwards.
func (log *ChangeLog) InterceptChange(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	change := log.newChange(peerauth.GetPeer(ctx), info.FullMethod, request.(proto.Message))
	if len(change.Request) > maxLoggedRequestSize {
		return nil, fmt.Errorf("the request has %d bytes in the admin log, expected at most %d: %w",
			len(change.Request), maxLoggedRequestSize, rpcerror.ErrInvalidArgument)
	}
	// An override runs without a quorum, so its record has to follow it.
	if info.FullMethod != replicationpb.CoordinatorAdmin_OverrideRecovery_FullMethodName {
		if err := log.sendChange(ctx, change); err != nil {
			return nil, fmt.Errorf("record the call in the admin log: %w", err)
		}
	}
	response, err := handler(ctx, request)
	change.Outcome = "ok"
	if err != nil {
		change.Outcome = truncateText(err.Error())
	}
	log.recordOutcome(ctx, change)
	return response, err
}

func (log *ChangeLog) newChange(caller peerauth.Peer, fullMethod string, request proto.Message) *pb.AdminChange {
	id := binary.BigEndian.AppendUint64(nil, uint64(log.group.GetWallTime().UnixNano()))
	return &pb.AdminChange{
		Id:            binary.BigEndian.AppendUint64(id, rand.Uint64()),
		CallerName:    caller.Name,
		CallerAddress: caller.Address.String(),
		Method:        fullMethod[strings.LastIndex(fullMethod, ".")+1:],
		Request:       formatRequest(request),
	}
}

// formatRequest returns the whole of request, unless it is one of a reconciliation, whose
// requests together list millions of pieces.
func formatRequest(request proto.Message) string {
	text := protojson.MarshalOptions{UseProtoNames: true}.Format(redactRequest(request))
	switch request.(type) {
	case *restorepb.AdoptPiecesRequest, *restorepb.MarkSlotsLostRequest:
		return truncateText(text)
	case *ledgerpb.CloseInterruptedPeriodRequest:
		// It carries a whole statement and cannot be split, so a refusal would keep the ledger paused.
		if len(text) > maxLoggedRequestSize {
			return truncateText(text)
		}
	}
	return text
}

// redactRequest returns request without its secrets. Only the scheme and host of a webhook's URL
// remain, because its user information, path and query may each be a credential.
func redactRequest(request proto.Message) proto.Message {
	webhook, isWebhook := request.(*eventpb.Webhook)
	if !isWebhook || webhook.Url == "" {
		return request
	}
	origin := ""
	if parsed, err := url.Parse(webhook.Url); err == nil && parsed.Host != "" {
		origin = parsed.Scheme + "://" + parsed.Host + "/"
	}
	return &eventpb.Webhook{Url: origin + "REDACTED"}
}

func truncateText(text string) string {
	if len(text) > maxLoggedTextSize {
		text = text[:maxLoggedTextSize] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

func (log *ChangeLog) recordOutcome(ctx context.Context, change *pb.AdminChange) {
	// After a restore, these lines are the only record of the revocations to repeat.
	log.logger.Info("admin change", "caller", change.CallerName, "address", change.CallerAddress,
		"method", change.Method, "request", change.Request, "outcome", change.Outcome)
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	if log.sendChange(ctx, change) == nil {
		return
	}
	select {
	case log.deferred <- change:
	default:
		log.logger.Warn("too many outcomes wait for the admin log", "method", change.Method)
	}
}

// Run sends the records that found no control leader, until ctx is canceled.
func (log *ChangeLog) Run(ctx context.Context) error {
	for {
		select {
		case change := <-log.deferred:
			if err := log.sendChange(ctx, change); err != nil {
				log.logger.Warn("an outcome is missing from the admin log", "method", change.Method, "error", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (log *ChangeLog) sendChange(ctx context.Context, change *pb.AdminChange) error {
	_, err := router.CallMethod(ctx, log.peers, ids.ControlGroup,
		pb.NewChangeLogClient, pb.ChangeLogClient.RecordChange, change)
	return err
}

// RecordChange implements securitypb.ChangeLogServer.
func (log *ChangeLog) RecordChange(ctx context.Context, change *pb.AdminChange) (*pb.RecordChangeResponse, error) {
	command := &pb.Command{Operation: &pb.Command_RecordChange{RecordChange: change}}
	_, err := control.Propose(ctx, log.group, control.TagSecurity, command)
	return &pb.RecordChangeResponse{}, err
}
