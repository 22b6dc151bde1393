package replication

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/replication/consensus"
)

func TestBackgroundWorkIsNoLoad(t *testing.T) {
	group := &hostedGroup{}
	group.view.Store(&consensus.View{LeaderTerm: 1})
	for _, ctx := range []context.Context{t.Context(), MarkBackgroundWork(t.Context()), t.Context()} {
		if err := group.checkRequest(ctx); err != nil {
			t.Fatal(err)
		}
	}
	if count := group.requestCount.Load(); count != 2 {
		t.Errorf("the request count is %d, expected 2", count)
	}
}
