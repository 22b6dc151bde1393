package coordinator

import (
	"crypto/x509"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// certificatePolicy implements revocation.List, from the control state and the coordinator's authority file.
type certificatePolicy struct {
	*control.State
	authorities pki.Authorities
}

// GetRequiredGeneration returns the newest generation while the replica is empty. A holder of earlier secrets
// could otherwise give it a history of their own.
func (policy certificatePolicy) GetRequiredGeneration() ids.SecretsGeneration {
	newest := policy.authorities.GetNewestGeneration()
	if policy.GetAppliedIndex() == 0 {
		return newest
	}
	// A coordinator stops if it lacks the active generation.
	return min(policy.GetSecretsGeneration(), newest)
}

func (policy certificatePolicy) listRequiredAuthorities() pki.Authorities {
	return policy.authorities[:policy.GetRequiredGeneration()+1]
}

func (policy certificatePolicy) getRequiredAuthority() *x509.Certificate {
	return policy.authorities[policy.GetRequiredGeneration()]
}
