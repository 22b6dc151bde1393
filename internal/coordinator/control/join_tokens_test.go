package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestNodeRejoinsWithATokenThatExpiredAfterTheBackup(t *testing.T) {
	f := newFixture(t, 0)
	expiredBefore := DigestJoinSecret([]byte("before"))
	expiredAfter := DigestJoinSecret([]byte("after"))
	f.expectResult(nil, &pb.CreateJoinToken{Digest: expiredBefore, Lifetime: int64(time.Hour)})
	f.expectResult(nil, &pb.CreateJoinToken{Digest: expiredAfter, Lifetime: int64(3 * time.Hour)})
	f.group.AdvanceTime(2 * time.Hour)
	incarnation := &restorepb.Incarnation{Number: 7, LostSince: int64(f.group.GetTime())}
	f.group.AdvanceTime(2 * time.Hour)
	_, err := Propose(t.Context(), f.group, TagIncarnation,
		&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}})
	testcheck.RequireNoError(t, err)

	newRejoin := func(number int, digest string) *pb.JoinNode {
		join := newJoin(number, digest)
		join.IsRejoin = true
		return join
	}
	f.expectResult(nil, newRejoin(1, expiredAfter))
	f.expectResult(rpcerror.ErrPermissionDenied, newJoin(2, expiredAfter))
	f.expectResult(rpcerror.ErrPermissionDenied, newRejoin(2, expiredBefore))
	f.group.AdvanceTime(rejoinPeriod + time.Second)
	f.expectResult(rpcerror.ErrPermissionDenied, newRejoin(2, expiredAfter))
}
