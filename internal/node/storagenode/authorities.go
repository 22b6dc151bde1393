package storagenode

import (
	"crypto/x509"

	"github.com/nimbara/nimbara/internal/auth/pki"
)

// learnAuthorities makes the node require the endorsement of each certificate in encodedSuccessors that succeeds
// the newest authority it knows. It returns all successors, for the session. Calls must not overlap.
func (joined *member) learnAuthorities(encodedSuccessors [][]byte) (knownSuccessors [][]byte) {
	authorities := joined.getAuthorities()
	for _, encoded := range encodedSuccessors {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			authorities = authorities.AppendSuccessor(certificate)
		}
	}
	joined.authorities.Store(&authorities)
	for _, successor := range authorities[1:] {
		knownSuccessors = append(knownSuccessors, successor.Raw)
	}
	return knownSuccessors
}

func (joined *member) getAuthorities() pki.Authorities { return *joined.authorities.Load() }

// loadAuthorities combines the authorities of the join token and of saved, and installs them in clientTLS.
func (joined *member) loadAuthorities(saved *session) error {
	authorities, err := pki.ParseAuthorities(joined.token.AuthorityPEM)
	if err != nil {
		return err
	}
	joined.authorities.Store(&authorities)
	joined.learnAuthorities(saved.SuccessorAuthorities)
	pki.RequireEndorsement(joined.clientTLS, joined.getAuthorities)
	return nil
}
