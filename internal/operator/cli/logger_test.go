package cli

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestUnreadOrClosedLogPipeStopsNoWork(t *testing.T) {
	const childVariable = "NIMBARA_TEST_LOGGING_CHILD"
	if os.Getenv(childVariable) != "" {
		logger := NewLogger()
		for index := range 20_000 {
			logger.Info("more than the capacity of a pipe", "index", index)
		}
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader, writer, err := os.Pipe()
	testcheck.RequireNoError(t, err)
	defer writer.Close()
	runChild := func() {
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		child.Stderr = writer
		testcheck.RequireNoError(t, child.Run())
	}
	runChild()
	testcheck.RequireNoError(t, reader.Close())
	runChild()
}
