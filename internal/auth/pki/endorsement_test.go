package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"testing"
	"time"
)

func newRotatedAuthorities(count int) (pairs []KeyPair, authorityPEM []byte) {
	pairs = []KeyPair{requireValue(NewAuthority(time.Now()))}
	for len(pairs) < count {
		pairs = append(pairs, requireValue(NewSuccessor(pairs[len(pairs)-1], time.Now())))
	}
	for _, pair := range pairs {
		authorityPEM = append(authorityPEM, pair.CertificatePEM...)
	}
	return pairs, authorityPEM
}

func issueEndorsed(authorities []KeyPair, role Role, name string) tls.Certificate {
	return requireValue(requireValue(IssueEndorsedCertificate(authorities, role, name, time.Now())).Parse())
}

func TestClientRequiresTheNewestAuthorityThatItKnows(t *testing.T) {
	pairs, _ := newRotatedAuthorities(3)
	var authorityPEM []byte
	for clientGeneration, pair := range pairs {
		authorityPEM = append(authorityPEM, pair.CertificatePEM...)
		for serverGeneration := range pairs {
			var expected error
			if serverGeneration < clientGeneration {
				expected = ErrOutdated
			}
			server := NewCoordinatorServerTLS(issueEndorsed(pairs[:serverGeneration+1], RoleCoordinator, "a"))
			_, err := runHandshake(t, requireValue(NewClientTLS(authorityPEM, nil)), server)
			if !errors.Is(err, expected) {
				t.Errorf("a client of generation %d received %v from a server of %d, expected %v",
					clientGeneration, err, serverGeneration, expected)
			}
		}
	}
}

// The holder of the first authority's key has one renewed bundle, and has seen a coordinator's certificates.
func TestEndorsementCoversOnlyItsOwnKeyAndIdentity(t *testing.T) {
	pairs, authorityPEM := newRotatedAuthorities(2)
	authorities := requireValue(ParseAuthorities(authorityPEM))
	firstAuthority := requireValue(pairs[0].Parse())
	worker := issueEndorsed(pairs, RoleWorker, "a")
	endorsement := requireValue(x509.ParseCertificate(worker.Certificate[1]))
	for name, modify := range map[string]func(*x509.Certificate){
		"unchanged": func(*x509.Certificate) {},
		"key":       func(leaf *x509.Certificate) { leaf.PublicKey = firstAuthority.Leaf.PublicKey },
		"role": func(leaf *x509.Certificate) {
			leaf.RawSubject = nil
			leaf.Subject = pkix.Name{CommonName: "a", OrganizationalUnit: []string{string(RoleAdmin)}}
		},
		"server name": func(leaf *x509.Certificate) { leaf.DNSNames = []string{coordinatorServerName} },
		"usage":       func(leaf *x509.Certificate) { leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageAny} },
		"expiry":      func(leaf *x509.Certificate) { leaf.NotAfter = leaf.NotAfter.Add(time.Hour) },
	} {
		template := *worker.Leaf
		modify(&template)
		leaf := requireValue(ParseAuthorities(requireValue(signCertificate(&template, template.PublicKey, &firstAuthority))))
		isEndorsed := authorities.FindGeneration([]*x509.Certificate{leaf[0], endorsement}) == 1
		if expected := name == "unchanged"; isEndorsed != expected {
			t.Errorf("%s: isEndorsed is %t, expected %t", name, isEndorsed, expected)
		}
	}
	otherSuccessor := requireValue(NewSuccessor(pairs[0], time.Now()))
	forged := issueEndorsed([]KeyPair{pairs[0], otherSuccessor}, RoleAdmin, "a")
	if generation := authorities.FindGeneration(requireValue(ParseChain(forged.Certificate))); generation != 0 {
		t.Errorf("the endorsement by another successor has generation %d, expected 0", generation)
	}
}

func TestOnlyTheNewestAuthorityNamesASuccessor(t *testing.T) {
	pairs, authorityPEM := newRotatedAuthorities(2)
	for name, pair := range map[string]KeyPair{
		"foreign authority":      requireValue(NewAuthority(time.Now())),
		"successor of the first": requireValue(NewSuccessor(pairs[0], time.Now())),
		"role certificate":       requireValue(IssueCertificate(pairs[1], RoleCoordinator, "a", time.Now())),
		"repetition":             pairs[1],
	} {
		if authorities := requireValue(ParseAuthorities(slices.Concat(authorityPEM, pair.CertificatePEM))); len(authorities) != 2 {
			t.Errorf("%s: there are %d authorities, expected 2", name, len(authorities))
		}
	}
	if first := GetFirstAuthority(authorityPEM); !slices.Equal(first, pairs[0].CertificatePEM) {
		t.Errorf("the first authority is %s, expected %s", first, pairs[0].CertificatePEM)
	}
}

func FuzzParseAuthorities(f *testing.F) {
	_, authorityPEM := newRotatedAuthorities(3)
	f.Add(authorityPEM)
	f.Fuzz(func(t *testing.T, text []byte) {
		if authorities, err := ParseAuthorities(text); (err == nil) == (len(authorities) == 0) {
			t.Errorf("ParseAuthorities returned %d authorities and %v", len(authorities), err)
		}
	})
}
