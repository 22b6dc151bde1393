package coordinator

import (
	"crypto/x509"
	"fmt"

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
}

// GetRequiredGeneration returns the newest generation while the replica is empty. A holder of earlier secrets
// could otherwise give it a history of their own.
func (policy certificatePolicy) GetRequiredGeneration() ids.SecretsGeneration {
	if policy.GetAppliedIndex() == 0 {
		return policy.authorities.GetNewestGeneration()
	}
	return policy.GetActiveGeneration()
}

// GetActiveGeneration is at most the newest in the authority file. A coordinator stops if it lacks the active one.
func (policy certificatePolicy) GetActiveGeneration() ids.SecretsGeneration {
	return min(policy.GetSecretsGeneration(), policy.authorities.GetNewestGeneration())
}

// checkWhileEmpty returns rpcerror.ErrUnavailable for a role certificate that only the missing state could admit.
func (policy certificatePolicy) checkWhileEmpty(client peerauth.Peer) error {
	newest := policy.authorities.GetNewestGeneration()
	if client.Role == "" || client.Generation >= newest || policy.GetAppliedIndex() > 0 {
		return nil
	}
	return fmt.Errorf("%q has generation %d, and a coordinator with an empty disk requires %d: %w",
		client.Name, client.Generation, newest, rpcerror.ErrUnavailable)
}

func (policy certificatePolicy) listRequiredAuthorities() pki.Authorities {
	return policy.authorities[:policy.GetRequiredGeneration()+1]
}

func (policy certificatePolicy) getRequiredAuthority() *x509.Certificate {
	return policy.authorities[policy.GetRequiredGeneration()]
}
