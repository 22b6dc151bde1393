package adminaction

import (
	"os"
	"path/filepath"

	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// SaveRevocations copies revocations, which the cluster has committed, to the admin bundle.
func (run Invocation) SaveRevocations(revocations clustersetup.Revocations) {
	bundleDirectory := filepath.Dir(os.Getenv(config.ClientVariable))
	if err := clustersetup.AddRevocations(bundleDirectory, revocations); err != nil {
		run.command.PrintErrln("Warning: the change is in effect, but was not saved for a restore:", err)
	}
}
