package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestDateRuleThatIsWrittenWhileTheClocksAreAheadAwaitsItsDate(t *testing.T) {
	t.Parallel()
	t.Run("AfterAStep", func(t *testing.T) { testDateRuleAwaitsItsDate(t, 0) })
	t.Run("SinceARestart", func(t *testing.T) { testDateRuleAwaitsItsDate(t, 30*24*time.Hour) })
}

func testDateRuleAwaitsItsDate(t *testing.T, offsetAtRestart time.Duration) {
	t.Parallel()
	const day = 24 * time.Hour
	shape := devtest.NewShape(0)
	shape.CoordinatorCount = 1
	shape.ShardCount = 1
	cluster := devtest.Start(t, shape, nil)
	customer := cluster.Client
	_, err := customer.CreateBucket(t.Context(), "dated")
	testcheck.RequireNoError(t, err)
	setOffset := startWithClockOffset(t, cluster, stopFirstProcess(t, cluster, devcluster.RoleCoordinator), offsetAtRestart)
	putUntilDated := func(key string, earliest time.Time) {
		devtest.WaitUntil(t, func(ctx context.Context) error {
			_, putError := customer.Put(ctx, "dated", key, strings.NewReader(""), 0, client.PutOptions{})
			object, err := customer.Head(ctx, "dated", key)
			if err == nil && object.ModifiedAt.Before(earliest) {
				err = fmt.Errorf("the object has the date %s, expected %s or later", object.ModifiedAt, earliest)
			}
			return errors.Join(putError, err)
		})
	}
	// applyRules returns after a pass, which reaches the key "z" last.
	applyRules := func(rules ...client.LifecycleRule) {
		rules = append(rules, client.LifecycleRule{Prefix: "z", ExpirationDate: time.Now().Add(-day).Truncate(day)})
		testcheck.RequireNoError(t, customer.SetLifecycle(t.Context(), "dated", rules))
		devtest.WaitUntil(t, func(ctx context.Context) error {
			if _, err := customer.Head(ctx, "dated", "z"); !errors.Is(err, client.ErrObjectNotFound) {
				return errors.Join(errors.New("the object with a past date has not expired"), err)
			}
			return nil
		})
	}
	putUntilDated("kept", time.Time{})
	putUntilDated("z", time.Time{})
	applyRules()
	testcheck.RequireNoError(t, customer.SetLifecycle(t.Context(), "dated", nil))

	setOffset(30 * day)
	putUntilDated("z", time.Now().Add(29*day))
	applyRules(client.LifecycleRule{Prefix: "kept", ExpirationDate: time.Now().Add(10 * day).Truncate(day)})
	// A new bucket's date shows when the control group has recorded the step.
	devtest.WaitUntil(t, func(ctx context.Context) error {
		bucket, err := customer.CreateBucket(ctx, "probe")
		if err == nil && time.Until(bucket.CreatedAt) < 29*day {
			err = fmt.Errorf("the bucket has the date %s, expected one 30 days ahead", bucket.CreatedAt)
		}
		return errors.Join(err, customer.DeleteBucket(ctx, "probe"))
	})
	testcheck.RequireNoError(t, customer.SetLifecycle(t.Context(), "dated", nil))
	putUntilDated("z", time.Time{})
	applyRules(client.LifecycleRule{Prefix: "kept", ExpirationDate: time.Now().Add(10 * day).Truncate(day)})
	_, err = customer.Head(t.Context(), "dated", "kept")
	testcheck.RequireNoError(t, err)
}
