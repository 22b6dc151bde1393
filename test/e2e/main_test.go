// Package e2e tests the product as separate processes on real sockets and disks.
package e2e

import (
	"testing"

	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }
