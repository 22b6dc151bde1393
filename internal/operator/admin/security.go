package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

// Revocation applies to every certificate with its role and name.
type Revocation struct {
	Role      pki.Role  `json:"role"`
	Name      string    `json:"name"`
	RevokedAt time.Time `json:"revoked_at"`
}

// RevokeCertificate permanently revokes role and name. It returns all revocations, and the
// names with role that have connected to the control leader since its process started.
func (client *Client) RevokeCertificate(
	ctx context.Context, role pki.Role, name string,
) (revocations []Revocation, connectedNames []string, err error) {
	request := &pb.Revocation{Role: string(role), Name: name}
	list, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.RevokeCertificate, request)
	return convertRevocations(list), list.GetConnectedNames(), err
}

// ListRevocations returns the revocations in order of role and name.
func (client *Client) ListRevocations(ctx context.Context) ([]Revocation, error) {
	request := &pb.ListRevocationsRequest{}
	list, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.ListRevocations, request)
	return convertRevocations(list), err
}

func convertRevocations(list *pb.RevocationList) []Revocation {
	revocations := []Revocation{}
	for _, record := range list.GetRevocations() {
		revocations = append(revocations, Revocation{pki.Role(record.Role), record.Name, convertTime(record.RevokedAt)})
	}
	return revocations
}

// RotationPhase is the progress of a rotation of the order key.
type RotationPhase string

// The phases of a rotation, in order.
const (
	RotationDistributing RotationPhase = "distributing"
	RotationInGrace      RotationPhase = "grace"
	RotationComplete     RotationPhase = "complete"
)

// OrderKeyStatus describes the order key without revealing it.
type OrderKeyStatus struct {
	// Generation is that of the key that signs new orders.
	Generation  uint32        `json:"generation"`
	Phase       RotationPhase `json:"phase"`
	PhaseEndsAt time.Time     `json:"phase_ends_at,omitzero"`
}

// RotateOrderKey starts a rotation, after whose distribution the old key is accepted for grace.
func (client *Client) RotateOrderKey(ctx context.Context, grace time.Duration) (OrderKeyStatus, error) {
	request := &pb.StartRotation{RequestId: rand.Text(), Grace: int64(grace)}
	keys, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.RotateOrderKey, request)
	return convertOrderKeys(keys), err
}

// GetOrderKeyStatus returns the progress of the last rotation.
func (client *Client) GetOrderKeyStatus(ctx context.Context) (OrderKeyStatus, error) {
	request := &pb.GetOrderKeysRequest{}
	keys, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.GetOrderKeys, request)
	return convertOrderKeys(keys), err
}

func convertOrderKeys(keys *pb.OrderKeys) OrderKeyStatus {
	phase := RotationComplete
	switch {
	case keys.GetNext() != nil:
		phase = RotationDistributing
	case keys.GetPrevious() != nil:
		phase = RotationInGrace
	}
	return OrderKeyStatus{keys.GetCurrent().GetGeneration(), phase, convertTime(keys.GetDeadline())}
}

// LoggedChange is an entry of the admin log.
type LoggedChange struct {
	Time    time.Time `json:"time"`
	Caller  string    `json:"caller"`
	Address string    `json:"address"`
	Method  string    `json:"method"`
	// Request is JSON.
	Request string `json:"request"`
	// Outcome is "ok", "unknown" or an error.
	Outcome string `json:"outcome"`
}

// ListLoggedChanges returns the admin log from since on, oldest first.
func (client *Client) ListLoggedChanges(ctx context.Context, since time.Time) ([]LoggedChange, error) {
	changes := []LoggedChange{}
	request := &pb.ListChangesRequest{}
	if since.Unix() > 0 {
		request.AfterId = binary.BigEndian.AppendUint64(nil, uint64(since.UnixNano()))
	}
	for {
		page, err := callControl(ctx, client, pb.NewSecurityClient, pb.SecurityClient.ListChanges, request)
		if len(page.GetChanges()) == 0 {
			return changes, err
		}
		for _, change := range page.Changes {
			request.AfterId = change.Id
			changes = append(changes, LoggedChange{
				Time:    convertTime(int64(binary.BigEndian.Uint64(change.Id))),
				Caller:  change.CallerName,
				Address: change.CallerAddress,
				Method:  change.Method,
				Request: change.Request,
				Outcome: cmp.Or(change.Outcome, "unknown"),
			})
		}
	}
}
