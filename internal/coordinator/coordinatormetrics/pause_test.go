package coordinatormetrics

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestEveryPauseSettingHasASeries(t *testing.T) {
	for _, definition := range settings.ListDefinitions() {
		task, isPause := strings.CutSuffix(definition.Name, ".paused")
		if setting, found := pauseSettings[task]; isPause && (!found || setting.GetName() != definition.Name) {
			t.Errorf("nimbara_paused has no series for %s, expected one with task=%q", definition.Name, task)
		}
	}
}
