package controlapi

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestLongOfflineTimeoutDoesNotProlongAProbeRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, err := settings.Values{}.WithOverrides(map[string]string{"node.offline_timeout": "12h"})
		testcheck.RequireNoError(t, err)
		leader := &livenessLeader{logger: slog.New(slog.DiscardHandler)}
		term := &livenessTerm{startedAt: time.Now(), probes: newProbeExchange()}
		leader.probeSample(t.Context(), term, fleet.View{Nodes: &fleet.Table{}, Settings: values}, []uint32{1}, 1)
		if actual := time.Since(term.startedAt); actual > 30*time.Second {
			t.Errorf("the round lasted %s, expected at most 30s", actual)
		}
	})
}
