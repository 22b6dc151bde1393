// Package secrets activates a new generation of the master key and the certificate authority, rewraps the segment
// keys, and reports what still depends on an earlier generation. journal/secrets-rotation.md explains the design.
package secrets

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// installationTimeout bounds the attempts at one coordinator's GetInstallation.
	installationTimeout       = 5 * time.Second
	installationRetryInterval = 100 * time.Millisecond
)

// Installed is the content of a coordinator's files. Keys and Authorities have the same length.
type Installed struct {
	Keys        masterkey.Keys
	Authorities pki.Authorities
}

func (installed Installed) computeDigest() []byte {
	digest := sha256.New()
	for generation, key := range installed.Keys {
		digest.Write(masterkey.GetFingerprint(key))
		digest.Write(installed.Authorities[generation].Raw)
	}
	return digest.Sum(nil)
}

// Service implements securitypb.SecretsServer and securitypb.SecretsPeerServer.
type Service struct {
	pb.UnimplementedSecretsServer
	pb.UnimplementedSecretsPeerServer
	Name       string
	Installed  Installed
	MasterKeys *masterkey.Ring
	State      *control.State
	Groups     replication.Groups
	Peers      *router.Router
	// ListMembers is that of replication.Host, and the next two those of revocation.Guard.
	ListMembers           func() []replication.Member
	ListOutdatedPeers     func(ids.SecretsGeneration) []string
	ListEarlyReleasePeers func() []string
	// WaitForAllCoordinators is that of controlapi.Server.
	WaitForAllCoordinators func(context.Context) (unconfirmedNames []string, err error)
	FetchReports           func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error)
	HasOutdatedWebhook     func() bool
	Logger                 *slog.Logger
}

// Register adds both services.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterSecretsServer(registrar, service)
	pb.RegisterSecretsPeerServer(registrar, service)
}

func (service *Service) getControlGroup() replication.Group {
	return service.Groups.GetGroup(ids.ControlGroup)
}

// GetInstallation implements securitypb.SecretsPeerServer.
func (service *Service) GetInstallation(context.Context, *pb.GetInstallationRequest) (*pb.Installation, error) {
	generation := service.Installed.Keys.GetNewestGeneration()
	return &pb.Installation{
		Name: service.Name, Generation: uint32(generation), Digest: service.Installed.computeDigest(),
		OutdatedPeers: service.ListOutdatedPeers(generation), EarlyReleasePeers: service.ListEarlyReleasePeers(),
	}, nil
}

// fetchInstallations returns one element for each member that is not revoked.
func (service *Service) fetchInstallations(ctx context.Context) []*pb.Installation {
	ctx, cancel := context.WithTimeout(ctx, installationTimeout)
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(service.ListMembers()), func(member replication.Member) bool {
		return service.State.IsRevoked(pki.RoleCoordinator, member.Name)
	})
	request := &pb.GetInstallationRequest{}
	installations := make([]*pb.Installation, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			// The router may have yet to learn of a new member.
			err := poll.WaitUntil(ctx, installationRetryInterval, func() error {
				connection, err := service.Peers.GetConnection(ctx, member.Name)
				if err == nil {
					installations[index], err = pb.NewSecretsPeerClient(connection).GetInstallation(ctx, request)
				}
				return err
			})
			if err != nil {
				installations[index] = &pb.Installation{Name: member.Name, Error: err.Error()}
			}
		})
	}
	calls.Wait()
	return installations
}

// activationState is everything that decides whether the secrets of the control leader may be activated.
type activationState struct {
	local         *pb.Installation
	installations []*pb.Installation
	// featureVersion is the lowest of all groups.
	featureVersion      uint32
	callerGeneration    ids.SecretsGeneration
	disconnectsOutdated bool
}

// checkActivation refuses an activation that would cut off a coordinator, the caller or another connected process.
func (state activationState) checkActivation() error {
	if err := checkFeatureVersion(state.featureVersion); err != nil {
		return err
	}
	var outdatedPeers []string
	for _, installation := range state.installations {
		switch {
		case installation.Error != "":
			return fmt.Errorf("coordinator %s does not answer (%s); start it, or revoke its certificate",
				installation.Name, installation.Error)
		case installation.Generation != state.local.Generation:
			return fmt.Errorf("coordinator %s has generation %d and %s has %d; renew the older bundle and restart it",
				installation.Name, installation.Generation, state.local.Name, state.local.Generation)
		case !bytes.Equal(installation.Digest, state.local.Digest):
			return fmt.Errorf("coordinators %s and %s have different secrets; renew both from one cluster-secrets.toml",
				installation.Name, state.local.Name)
		}
		outdatedPeers = append(outdatedPeers, installation.OutdatedPeers...)
	}
	slices.Sort(outdatedPeers)
	switch {
	case state.local.Generation == 0:
		return errors.New(`the coordinators have no new secrets; run "nimbara cluster rotate" and renew their bundles`)
	case uint32(state.callerGeneration) < state.local.Generation:
		return fmt.Errorf("the caller's certificate has generation %d, expected %d; renew its bundle",
			state.callerGeneration, state.local.Generation)
	case len(outdatedPeers) > 0 && !state.disconnectsOutdated:
		return fmt.Errorf("%q are connected with a generation below %d; renew and restart them, "+
			"or pass --disconnect-outdated", slices.Compact(outdatedPeers), state.local.Generation)
	default:
		return nil
	}
}

func checkFeatureVersion(version uint32) error {
	return feature.Require("a rotation of the secrets", feature.Version4, version)
}

// fetchActivationState does not call the other coordinators below feature.Version4, where they may lack the service.
func (service *Service) fetchActivationState(ctx context.Context) (activationState, []*pb.RewrapProgress, error) {
	if err := replication.ConfirmLeadership(ctx, service.getControlGroup()); err != nil {
		return activationState{}, nil, err
	}
	state := activationState{
		featureVersion: service.getControlGroup().GetFeatureVersion(), callerGeneration: peerauth.GetPeer(ctx).Generation,
	}
	if err := checkFeatureVersion(state.featureVersion); err != nil {
		return state, nil, err
	}
	state.local, _ = service.GetInstallation(ctx, nil) // It returns no error.
	state.installations = service.fetchInstallations(ctx)
	progresses, err := service.fetchRewrapProgresses(ctx)
	for _, progress := range progresses {
		state.featureVersion = min(state.featureVersion, progress.GetFeatureVersion())
	}
	return state, progresses, err
}

// ActivateSecrets implements securitypb.SecretsServer.
func (service *Service) ActivateSecrets(
	ctx context.Context, request *pb.ActivateSecretsRequest,
) (*pb.ActivateSecretsResponse, error) {
	state, _, err := service.fetchActivationState(ctx)
	if err != nil {
		return nil, err
	}
	state.disconnectsOutdated = request.DisconnectsOutdated
	if !service.isRepetition(state) {
		if err := state.checkActivation(); err != nil {
			return nil, fmt.Errorf("%w: %w", controlerror.ErrRotationRefused, err)
		}
	}
	activation := &pb.Activation{
		Secrets: &pb.ActiveSecrets{KeyFingerprints: service.Installed.Keys.ListFingerprints()}, Grace: request.Grace,
	}
	err = service.commitEverywhere(ctx, &pb.Command{Operation: &pb.Command_ActivateSecrets{ActivateSecrets: activation}})
	return &pb.ActivateSecretsResponse{Generation: state.local.Generation}, err
}

// isRepetition reports whether the newest generation that any coordinator has is already active.
func (service *Service) isRepetition(state activationState) bool {
	active := uint32(service.State.GetSecretsGeneration())
	return active > 0 && !slices.ContainsFunc(append(state.installations, state.local),
		func(installation *pb.Installation) bool { return installation.Generation > active })
}

// commitEverywhere returns once no coordinator authorizes a request by a state that lacks command.
func (service *Service) commitEverywhere(ctx context.Context, command *pb.Command) error {
	if _, err := control.Propose(ctx, service.getControlGroup(), control.TagSecurity, command); err != nil {
		return err
	}
	unconfirmedNames, err := service.WaitForAllCoordinators(ctx)
	// A stale coordinator still replicates with, and accepts an override from, holders of the earlier secrets.
	if err == nil && len(unconfirmedNames) > 0 && command.GetActivateSecrets() != nil {
		return fmt.Errorf("the coordinators %q still accept the earlier secrets; reconnect them, or stop and "+
			"replace them, and repeat the command: %w", unconfirmedNames, controlerror.ErrRevocationIncomplete)
	}
	return err
}

// RevokeOutdatedKeys implements securitypb.SecretsServer.
func (service *Service) RevokeOutdatedKeys(
	ctx context.Context, request *pb.RevokeOutdatedKeysRequest,
) (*pb.RevokeOutdatedKeysResponse, error) {
	command := &pb.Command{Operation: &pb.Command_RevokeOutdatedKeys{RevokeOutdatedKeys: request}}
	return &pb.RevokeOutdatedKeysResponse{}, service.commitEverywhere(ctx, command)
}
