package overrideauth

import (
	"context"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestOverrideNeedsTheSignatureOfItsRequestByTheAuthority(t *testing.T) {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	admin, err := pki.IssueCertificate(authority, pki.RoleAdmin, "admin", time.Now())
	testcheck.RequireNoError(t, err)
	parsed, err := authority.Parse()
	testcheck.RequireNoError(t, err)
	intercept := NewInterceptor(func() *x509.Certificate { return parsed.Leaf }, "a")
	excluded := []string{"b", "c"}
	request := &pb.OverrideRecoveryRequest{ExcludedMembers: excluded, Epoch: 7}
	for name, test := range map[string]struct {
		signer        pki.KeyPair
		recipient     string
		signedRequest *pb.OverrideRecoveryRequest
		expected      error
	}{
		"authority":         {authority, "a", request, nil},
		"no signature":      {expected: errUnsigned},
		"admin key":         {admin, "a", request, errUnsigned},
		"other coordinator": {authority, "b", request, errUnsigned},
		"other epoch":       {authority, "a", &pb.OverrideRecoveryRequest{ExcludedMembers: excluded}, errUnsigned},
		"other members":     {authority, "a", &pb.OverrideRecoveryRequest{Epoch: 7}, errUnsigned},
	} {
		ctx := t.Context()
		if test.signedRequest != nil {
			ctx, err = SignRequest(ctx, test.signer, test.recipient, test.signedRequest)
			testcheck.RequireNoError(t, err)
		}
		sent, _ := metadata.FromOutgoingContext(ctx)
		isHandled := false
		_, err = intercept(metadata.NewIncomingContext(ctx, sent), request, nil, func(context.Context, any) (any, error) {
			isHandled = true
			return nil, nil
		})
		if !errors.Is(err, test.expected) || isHandled != (test.expected == nil) {
			t.Errorf("%s: the error is %v with isHandled %t, expected %v", name, err, isHandled, test.expected)
		}
	}
}
