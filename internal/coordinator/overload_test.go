package coordinator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/admission"
	"github.com/nimbara/nimbara/internal/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestOverloadRefusesOnlyNewCustomerOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept := newGateInterceptor(admission.NewGate(1))
		callMethod := func(method string, handle func()) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := intercept(ctx, nil, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
				handle()
				return struct{}{}, nil
			})
			return err
		}
		callWhileFull := func() {
			for method, expected := range map[string]error{
				metadatapb.Metadata_BeginSegment_FullMethodName: router.ErrOverloaded,
				metadatapb.Metadata_CommitObject_FullMethodName: context.DeadlineExceeded,
				nodepb.NodeService_Heartbeat_FullMethodName:     nil,
			} {
				if err := callMethod(method, func() {}); !errors.Is(err, expected) {
					t.Errorf("%s returned %v, expected %v", method, err, expected)
				}
			}
		}
		for range 2 { // The second call needs the permit of the first.
			if err := callMethod(metadatapb.Metadata_GetObject_FullMethodName, callWhileFull); err != nil {
				t.Errorf("GetObject returned %v, expected nil", err)
			}
		}
	})
}
