package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

// recordOutage advances the wall clock by duration more than the control time, as does an override that loses that time.
func (f *fixture) recordOutage(duration time.Duration) {
	now := int64(f.group.GetTime())
	f.expectResult(nil, &pb.RecordWallTime{Since: now, WallUnixNanos: f.state.ToWallTime(now+1) + int64(duration)})
	f.group.AdvanceTime(time.Second)
}

func TestOutageProlongsNoKeyAndNoToken(t *testing.T) {
	control := newKeyFixture(t)
	digest := DigestJoinSecret([]byte("expiring"))
	control.expectResult(nil, &pb.CreateJoinToken{Digest: digest, Lifetime: 2 * testGrace})
	control.expectResult(nil, &pb.CreateKey{Id: "temporary", AccountName: "acme", Permissions: managerPermissions, Lifetime: 2 * testGrace})
	control.expectResult(nil, &pb.RotateKey{OldId: "root", NewId: "second", Grace: 2 * testGrace})
	statedDate := control.state.GetExpiryDate(control.state.GetKey("temporary"))

	control.recordOutage(time.Hour)
	control.expectResult(nil, newJoin(1, digest))
	control.expectResult(nil, newKeyChange("temporary", &pb.CreateKey{Id: "child"}))
	control.expectResult(rpcerror.ErrPermissionDenied, newKeyChange("temporary", &pb.CreateKey{Id: "later", Lifetime: testGrace}))
	control.reloadState()
	for _, id := range []string{"temporary", "child", "root"} {
		if date := control.state.GetExpiryDate(control.state.GetKey(id)); date != statedDate {
			t.Errorf("key %s expires %s after its stated date", id, time.Duration(date-statedDate))
		}
	}

	control.recordOutage(time.Hour)
	control.expectResult(rpcerror.ErrPermissionDenied, newJoin(2, digest))
	for _, id := range []string{"temporary", "root"} {
		control.expectResult(rpcerror.ErrUnauthenticated, newKeyChange(id, &pb.CreateKey{Id: "late"}))
		control.expectResult(rpcerror.ErrPermissionDenied, &pb.RotateKey{OldId: id, NewId: "late"})
	}

	control.recordOutage(-2 * time.Hour) // The clocks were wrong.
	control.expectResult(nil, newJoin(2, digest))
	control.expectResult(nil, newKeyChange("temporary", &pb.CreateKey{Id: "late"}))
}

func TestOutageProlongsNoRecordOfVersion4(t *testing.T) {
	control := newKeyFixture(t)
	expiresAt := int64(control.group.GetTime()) + testGrace
	control.state.keys.put(kv.NewMemory(), &pb.AccessKey{Id: "old", AccountId: 1, ExpiresAt: expiresAt})
	control.state.joinTokens.put(kv.NewMemory(), &pb.JoinToken{Digest: "old", ExpiresAt: expiresAt})
	control.recordOutage(time.Minute)
	control.reloadState()
	for _, record := range []Expiring{control.state.GetKey("old"), control.state.GetJoinToken("old")} {
		if date := control.state.GetExpiryDate(record); date != expiresAt {
			t.Errorf("%v expires at %d, expected %d", record, date, expiresAt)
		}
	}
}
