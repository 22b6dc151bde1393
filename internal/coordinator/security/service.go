// Package security serves certificate revocation, the access lock, the rotation of the order
// key and the log of admin changes. Package control has their replicated state.
package security

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/adminpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// catchUpTimeout is how long the revocation of a coordinator waits for voters that lag briefly.
	catchUpTimeout      = 10 * time.Second
	catchUpPollInterval = 100 * time.Millisecond

	rotationCheckInterval = 500 * time.Millisecond
	changePageSize        = 256
)

// Service implements securitypb.SecurityServer.
type Service struct {
	pb.UnimplementedSecurityServer
	// State is the state machine of Group, the control group.
	State *control.State
	Group replication.Group
	// ListGroups returns replication.Status.Groups.
	ListGroups func() []replication.GroupStatus
	// ListConnectedNames is revocation.Guard.ListConnectedNames.
	ListConnectedNames func(pki.Role) []string
	// ListNodes and WaitForAllCoordinators are those of controlapi.Server.
	ListNodes              func(context.Context) (*adminpb.ListNodesResponse, error)
	WaitForAllCoordinators func(context.Context) (unconfirmedNames []string, err error)
	Logger                 *slog.Logger

	// revocationMutex orders each quorum check after the previous revocation.
	revocationMutex sync.Mutex
}

// Register adds the Security service.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterSecurityServer(registrar, service)
}

// Run advances rotations while this coordinator leads, until ctx is canceled.
func (service *Service) Run(ctx context.Context) error {
	service.Group.RunWhileLeader(ctx, func(ctx context.Context) {
		poll.RunAtEachTick(ctx, rotationCheckInterval, func() {
			service.advanceRotation(ctx)
			service.activateNodeKeys(ctx)
		})
	})
	return nil
}

func (service *Service) advanceRotation(ctx context.Context) {
	keys := service.State.GetOrderKeys()
	now := int64(service.Group.GetTime())
	isDue := keys.Deadline != 0 && now >= keys.Deadline && service.isDistributed(ctx, keys)
	// The oldest key expires first.
	hasExpiredKey := len(keys.Expiring) > 0 && now >= keys.Expiring[0].ExpiresAt
	if !isDue && !hasExpiredKey {
		return
	}
	advance := &pb.AdvanceRotation{DefersActivation: !isDue}
	command := &pb.Command{Operation: &pb.Command_AdvanceRotation{AdvanceRotation: advance}}
	if err := service.proposeCommand(ctx, command); err != nil {
		service.Logger.Warn("the rotation of the order key did not advance", "error", err)
	}
}

// isDistributed reports whether every online node has keys.Next, if there is one. Orders under
// a key that the nodes lack would stop all transfers.
func (service *Service) isDistributed(ctx context.Context, keys *pb.OrderKeys) bool {
	if keys.Next == nil {
		return true
	}
	// After half of the distribution, every coordinator that answers heartbeats has the key.
	replicatedAt := keys.Next.CreatedAt + (keys.Deadline-keys.Next.CreatedAt)/2
	nodes, err := service.ListNodes(ctx)
	// Offline nodes may still serve reads, which would be needed if many are offline.
	return err == nil && !nodes.HasMassOutage() && nodes.HasAllHeartbeatsSince(replicatedAt)
}

// activateNodeKeys applies the conditions of isDistributed to each node whose own key is being rotated.
func (service *Service) activateNodeKeys(ctx context.Context) {
	if !service.State.HasPendingNodeKeys() {
		return
	}
	nodes, err := service.ListNodes(ctx)
	if err != nil {
		return
	}
	view, _ := service.State.GetView()
	distributionTime := int64(control.GetKeyDistributionTime(view.Settings))
	hasMassOutage := nodes.HasMassOutage()
	activation := &pb.ActivateNodeKeys{}
	for _, node := range nodes.Nodes {
		createdAt := node.Record.GetNextKeyCreatedAt()
		if node.Record.GetPendingKeyCount() == 0 || nodes.ControlTime < createdAt+distributionTime {
			continue
		}
		isIsolatedOutage := !fleet.Facts(node.Record.Facts).IsReachable() && !hasMassOutage
		if isIsolatedOutage || nodes.HasHeartbeatSince(node, createdAt+distributionTime/2) {
			activation.Keys = append(activation.Keys, &pb.NextNodeKey{Alias: node.Record.Alias, CreatedAt: createdAt})
		}
	}
	if len(activation.Keys) == 0 {
		return
	}
	command := &pb.Command{Operation: &pb.Command_ActivateNodeKeys{ActivateNodeKeys: activation}}
	if err := service.proposeCommand(ctx, command); err != nil {
		service.Logger.Warn("the rotation of node keys did not advance", "error", err)
	}
}

func (service *Service) proposeCommand(ctx context.Context, command *pb.Command) error {
	_, err := control.Propose(ctx, service.Group, control.TagSecurity, command)
	return err
}

func (service *Service) confirmLeadership(ctx context.Context) error {
	return replication.ConfirmLeadership(ctx, service.Group)
}

// RevokeCertificate implements securitypb.SecurityServer.
func (service *Service) RevokeCertificate(ctx context.Context, request *pb.Revocation) (*pb.RevocationList, error) {
	if err := service.commitRevocation(ctx, request); err != nil {
		return nil, err
	}
	unconfirmedNames, err := service.WaitForAllCoordinators(ctx)
	if err != nil {
		return nil, err
	}
	// A stale coordinator refuses every call of an admin except those that a recovery override needs.
	if pki.Role(request.Role) == pki.RoleAdmin && len(unconfirmedNames) > 0 {
		return nil, fmt.Errorf("admin %q can still read the replication status of the coordinators %q; "+
			"reconnect them, or stop and replace them, and repeat the command: %w",
			request.Name, unconfirmedNames, controlerror.ErrRevocationIncomplete)
	}
	list := service.newRevocationList()
	list.ConnectedNames = service.ListConnectedNames(pki.Role(request.Role))
	return list, nil
}

func (service *Service) commitRevocation(ctx context.Context, request *pb.Revocation) error {
	service.revocationMutex.Lock()
	defer service.revocationMutex.Unlock()
	if err := service.confirmLeadership(ctx); err != nil {
		return err
	}
	for deadline := time.Now().Add(catchUpTimeout); ; {
		err := service.checkRevocation(peerauth.GetPeer(ctx), pki.Role(request.Role), request.Name)
		if err == nil {
			break
		}
		mayBeTransient := pki.Role(request.Role) == pki.RoleCoordinator && time.Now().Before(deadline)
		if !mayBeTransient || poll.SleepFor(ctx, catchUpPollInterval) != nil {
			return fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
		}
	}
	return service.proposeCommand(
		ctx, &pb.Command{Operation: &pb.Command_RevokeCertificate{RevokeCertificate: request}},
	)
}

// checkRevocation refuses a revocation that would lock out its caller or end a quorum.
func (service *Service) checkRevocation(caller peerauth.Peer, role pki.Role, name string) error {
	if err := pki.CheckIdentity(role, name); err != nil {
		return err
	}
	if caller.Role == role && caller.Name == name {
		return errors.New(`a certificate cannot revoke itself; use another from "nimbara cluster join --role admin"`)
	}
	if role != pki.RoleCoordinator {
		return nil
	}
	for _, group := range service.ListGroups() {
		remaining := slices.DeleteFunc(slices.Clone(group.CurrentVoters), func(voter string) bool {
			return voter == name || service.State.IsRevoked(role, voter)
		})
		if slices.Contains(group.Voters, name) && 2*len(remaining) <= len(group.Voters) {
			return fmt.Errorf("only %d of the voters %v of group %s would remain current, expected a majority; "+
				"recover the others, or remove or replace coordinator %s first",
				len(remaining), group.Voters, group.ID, name)
		}
	}
	return nil
}

// ListRevocations implements securitypb.SecurityServer.
func (service *Service) ListRevocations(ctx context.Context, _ *pb.ListRevocationsRequest) (*pb.RevocationList, error) {
	if err := service.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return service.newRevocationList(), nil
}

func (service *Service) newRevocationList() *pb.RevocationList {
	list := proto.CloneOf(&pb.RevocationList{Revocations: service.State.ListRevocations()})
	for _, revocation := range list.Revocations {
		revocation.RevokedAt = service.State.ToWallTime(revocation.RevokedAt)
	}
	return list
}

// RotateOrderKey implements securitypb.SecurityServer.
func (service *Service) RotateOrderKey(ctx context.Context, request *pb.StartRotation) (*pb.OrderKeys, error) {
	command := &pb.Command{Operation: &pb.Command_StartRotation{StartRotation: request}}
	if err := service.proposeCommand(ctx, command); err != nil {
		return nil, err
	}
	return service.GetOrderKeys(ctx, nil)
}

// GetOrderKeys implements securitypb.SecurityServer.
func (service *Service) GetOrderKeys(ctx context.Context, _ *pb.GetOrderKeysRequest) (*pb.OrderKeys, error) {
	if err := service.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	keys := proto.CloneOf(service.State.GetOrderKeys())
	keys.Deadline = service.State.ToWallTime(keys.Deadline)
	for _, key := range []*pb.OrderKey{keys.Previous, keys.Current, keys.Next} {
		if key != nil {
			key.CreatedAt = service.State.ToWallTime(key.CreatedAt)
		}
	}
	for _, expiring := range keys.Expiring {
		expiring.Key.CreatedAt = service.State.ToWallTime(expiring.Key.CreatedAt)
		expiring.ExpiresAt = service.State.ToWallTime(expiring.ExpiresAt)
	}
	return keys, nil
}

// ListChanges implements securitypb.SecurityServer.
func (service *Service) ListChanges(
	ctx context.Context, request *pb.ListChangesRequest,
) (*pb.ListChangesResponse, error) {
	response := &pb.ListChangesResponse{}
	err := service.Group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		response.Changes, err = control.ReadAdminChanges(store, request.AfterId, changePageSize)
		return err
	})
	return response, err
}
