package coordinator

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func identifyNoAccount(context.Context) (ids.AccountID, bool) { return 0, false }

func callInterceptor(t *testing.T, intercept grpc.UnaryServerInterceptor, method string, handle func()) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := intercept(ctx, nil, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
		handle()
		return struct{}{}, nil
	})
	return err
}

func TestOverloadRefusesOnlyNewCustomerOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept := newGateInterceptor(0, identifyNoAccount)
		for method, expected := range map[string]error{
			metadatapb.Metadata_BeginSegment_FullMethodName: router.ErrOverloaded,
			metadatapb.Metadata_CommitObject_FullMethodName: context.DeadlineExceeded,
			controlpb.Buckets_ResolveBucket_FullMethodName:  router.ErrOverloaded,
			controlpb.Accounts_ListKeys_FullMethodName:      router.ErrOverloaded,
			controlpb.Accounts_ChangeKey_FullMethodName:     context.DeadlineExceeded,
			nodepb.NodeService_Heartbeat_FullMethodName:     nil,
		} {
			if err := callInterceptor(t, intercept, method, func() {}); !errors.Is(err, expected) {
				t.Errorf("%s returned %v, expected %v", method, err, expected)
			}
		}
	})
}

func TestFinishedRequestReleasesItsPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept, start := newGateInterceptor(1, identifyNoAccount), time.Now()
		for range 2 {
			testcheck.RequireNoError(
				t, callInterceptor(t, intercept, metadatapb.Metadata_GetObject_FullMethodName, func() {}),
			)
		}
		if elapsed := time.Since(start); elapsed != 0 {
			t.Errorf("the second request waited %s, expected 0", elapsed)
		}
	})
}

func TestRequestForAStalledShardCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept := newGateInterceptor(1, identifyNoAccount)
		callWhileStalled := func() {
			testcheck.RequireNoError(
				t, callInterceptor(t, intercept, metadatapb.Metadata_GetObject_FullMethodName, func() {}),
			)
		}
		testcheck.RequireNoError(
			t, callInterceptor(t, intercept, metadatapb.Metadata_CommitObject_FullMethodName, callWhileStalled),
		)
	})
}

func TestRequestsOfOneAccountDelayNoOtherAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var account atomic.Uint64
		intercept := newGateInterceptor(8, func(context.Context) (ids.AccountID, bool) {
			return ids.AccountID(account.Load()), true
		})
		account.Store(1)
		var requests sync.WaitGroup
		defer requests.Wait()
		for range 1000 {
			requests.Go(func() {
				_ = callInterceptor(t, intercept, metadatapb.Metadata_ListObjects_FullMethodName, func() { time.Sleep(time.Second) })
			})
		}
		synctest.Wait()
		account.Store(2)
		start := time.Now()
		err := callInterceptor(t, intercept, metadatapb.Metadata_HeadObject_FullMethodName, func() {})
		if err != nil || time.Since(start) != 0 {
			t.Errorf("the other account's request returned %v after %s, expected nil at once", err, time.Since(start))
		}
	})
}

func TestUnreadResponsesOfOneAccountHaveAMemoryLimit(t *testing.T) {
	const responseSize = 16 << 20
	var account ids.AccountID
	intercept := newGateInterceptor(8, func(context.Context) (ids.AccountID, bool) { return account, true })
	response := &controlpb.BucketInfo{Name: strings.Repeat("a", responseSize)}
	resolveBucket := func(timeout time.Duration) (any, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		info := &grpc.UnaryServerInfo{FullMethod: controlpb.Buckets_ResolveBucket_FullMethodName}
		return intercept(ctx, nil, info, func(context.Context, any) (any, error) { return response, nil })
	}
	account = 1
	var unreadResponses []any
	for {
		unread, err := resolveBucket(100 * time.Millisecond)
		if errors.Is(err, context.DeadlineExceeded) {
			break
		}
		testcheck.RequireNoError(t, err)
		unreadResponses = append(unreadResponses, unread)
		if len(unreadResponses)*responseSize > responseMemoryLimit {
			t.Fatalf("%d responses of %d bytes are unread, expected at most %d bytes",
				len(unreadResponses), responseSize, responseMemoryLimit)
		}
	}
	account = 2
	_, err := resolveBucket(time.Minute)
	testcheck.RequireNoError(t, err)
	for _, unread := range unreadResponses {
		unread.(*overload.ReservedResponse).Release()
	}
	account = 1
	_, err = resolveBucket(time.Minute)
	testcheck.RequireNoError(t, err)
}
