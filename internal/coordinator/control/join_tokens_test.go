package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// loseHistory starts an incarnation that has lost the next duration.
func (f *fixture) loseHistory(duration time.Duration) {
	incarnation := &restorepb.Incarnation{
		Number:    uint64(f.state.GetIncarnation()) + 1,
		LostSince: int64(f.group.GetTime()),
	}
	f.group.AdvanceTime(duration)
	_, err := Propose(f.t.Context(), f.group, TagIncarnation,
		&restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}})
	testcheck.RequireNoError(f.t, err)
}

func TestLaterRecoveryStillAdoptsThePiecesOfAnEarlierOne(t *testing.T) {
	f := newFixture(t, 0)
	firstLoss := f.group.GetTime()
	f.loseHistory(time.Hour)
	f.group.AdvanceTime(2 * rejoinPeriod)
	secondLoss := f.group.GetTime()
	f.loseHistory(time.Hour)
	if actual := f.state.GetIncarnationRecord().LostSince; actual != int64(firstLoss) {
		t.Errorf("nodes list their pieces since %d, expected %d", actual, firstLoss)
	}
	if actual := f.state.GetTokenCheckTime(f.group.GetTime(), true); actual != secondLoss {
		t.Errorf("tokens are checked at %d, expected %d", actual, secondLoss)
	}
}

func TestNodeRejoinsWithATokenThatExpiredAfterTheBackup(t *testing.T) {
	f := newFixture(t, 0)
	expiredBefore := DigestJoinSecret([]byte("before"))
	expiredAfter := DigestJoinSecret([]byte("after"))
	f.expectResult(nil, &pb.CreateJoinToken{Digest: expiredBefore, Lifetime: int64(time.Hour)})
	f.expectResult(nil, &pb.CreateJoinToken{Digest: expiredAfter, Lifetime: int64(3 * time.Hour)})
	f.group.AdvanceTime(2 * time.Hour)
	f.loseHistory(2 * time.Hour)
	f.loseHistory(time.Hour) // A second recovery precedes the rejoin.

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

func TestNodeRejoinsAfterTheRevocationOfItsTokenIsRepeated(t *testing.T) {
	f := newFixture(t, 0)
	f.loseHistory(time.Hour)
	f.expectResult(nil, &pb.RevokeJoinToken{Digest: testDigest})
	join := newJoin(1, testDigest)
	join.IsRejoin = true
	f.expectResult(rpcerror.ErrPermissionDenied, join)
	join.Admission = &pb.NodeAdmission{TokenDigest: testDigest, TokenRegion: "south", Owner: "owner"}
	f.expectResult(nil, join)
	node := f.state.ListNodes()[0]
	if node.TokenDigest != testDigest || node.TokenRegion != "south" || node.Owner != "owner" {
		t.Errorf("the node is %v, expected the fields of %v", node, join.Admission)
	}
	f.expectResult(rpcerror.ErrPermissionDenied, newJoin(2, testDigest))
}
