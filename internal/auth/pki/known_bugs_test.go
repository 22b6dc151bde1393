package pki

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestClientWhoseClockIsBehindRefusesAnExpiredCertificate(t *testing.T) {
	issuedAt := time.Now().Add(-CertificateLifetime - 24*time.Hour)
	authority := requireValue(NewAuthority(issuedAt))
	expired := requireValue(requireValue(IssueCertificate(authority, RoleCoordinator, "name", issuedAt)).Parse())
	clientConfig := requireValue(NewClientTLS(authority.CertificatePEM, nil))
	if _, err := runHandshake(t, clientConfig, NewCoordinatorServerTLS(expired)); err == nil {
		t.Fatal("a client with a right clock accepted an expired certificate, expected an error")
	}
	clientConfig.Time = func() time.Time { return time.Now().Add(-48 * time.Hour) }
	bug := testcheck.KnownBug{Name: "K27", ExpectedError: errors.New("the expired certificate is accepted")}
	testcheck.ExpectFailure(t, bug, func() error {
		if _, err := runHandshake(t, clientConfig, NewCoordinatorServerTLS(expired)); err == nil {
			return bug.ExpectedError
		}
		return nil
	})
}
