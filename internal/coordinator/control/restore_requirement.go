package control

import (
	"strconv"
	"strings"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// restoreRequirementPrefix precedes a feature version in the name of a stored override that is no setting. A program
// below that version would restore the state without that version's safeguards. Every release refuses a backup with
// an unknown setting, whichever program has taken it.
const restoreRequirementPrefix = "restore.needs_program_of_feature_version_"

func (state *State) recordRestoreRequirement(store kv.Transaction, version uint32) {
	if version < feature.Version5 {
		return
	}
	if name := restoreRequirementPrefix + strconv.FormatUint(uint64(version), 10); state.overrides.get(name) == nil {
		state.overrides.put(store, &controlpb.SettingOverride{Name: name})
	}
}

// isMetRestoreRequirement reports whether name is that of a requirement which this program meets.
func isMetRestoreRequirement(name string) bool {
	suffix, isRequirement := strings.CutPrefix(name, restoreRequirementPrefix)
	version, err := strconv.ParseUint(suffix, 10, 32)
	return isRequirement && err == nil && uint32(version) <= feature.Latest
}
