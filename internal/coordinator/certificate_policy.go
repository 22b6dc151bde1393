package coordinator

import (
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// certificatePolicy implements revocation.List, from the control state and the coordinator's authority file.
type certificatePolicy struct {
	*control.State
	authorities pki.Authorities
	file        *credentialFile
}

// GetRequiredGeneration returns the newest generation while the disk is empty. A holder of earlier secrets
// could otherwise give it a history of their own.
func (policy certificatePolicy) GetRequiredGeneration() ids.SecretsGeneration {
	if policy.GetAppliedIndex() > 0 {
		return policy.GetActiveGeneration()
	}
	if known := policy.file.known.Load(); known != nil {
		return min(known.ActiveGeneration, policy.authorities.GetNewestGeneration())
	}
	return policy.authorities.GetNewestGeneration()
}

// IsRevoked also has the revocations of a deleted replica, until the next one arrives.
func (policy certificatePolicy) IsRevoked(role pki.Role, name string) bool {
	if known := policy.file.known.Load(); known != nil && policy.GetAppliedIndex() == 0 {
		return slices.Contains(known.RevokedNames[string(role)], name)
	}
	return policy.State.IsRevoked(role, name)
}

// GetActiveGeneration is at most the newest in the authority file. A coordinator stops if it lacks the active one.
func (policy certificatePolicy) GetActiveGeneration() ids.SecretsGeneration {
	return min(policy.GetSecretsGeneration(), policy.authorities.GetNewestGeneration())
}

// checkWhileEmpty returns rpcerror.ErrUnavailable for a role certificate that only the missing state could admit.
func (policy certificatePolicy) checkWhileEmpty(client peerauth.Peer) error {
	if client.Role == "" || policy.GetAppliedIndex() > 0 || client.Generation >= policy.GetRequiredGeneration() {
		return nil
	}
	return fmt.Errorf("%q has generation %d, and a coordinator with an empty disk requires %d: %w",
		client.Name, client.Generation, policy.GetRequiredGeneration(), rpcerror.ErrUnavailable)
}

func (policy certificatePolicy) listRequiredAuthorities() pki.Authorities {
	return policy.authorities[:policy.GetRequiredGeneration()+1]
}

func (policy certificatePolicy) getRequiredAuthority() *x509.Certificate {
	return policy.authorities[policy.GetRequiredGeneration()]
}
